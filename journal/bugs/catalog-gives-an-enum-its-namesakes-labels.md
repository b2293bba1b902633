# The catalogs gave an enum its namesake's labels

**Found by** a model testing the clients and connectors (`wrong/catalog-gives-an-enum-its-namesakes-labels`).

**How it showed.** Two sources each had an enum called `status`. `pg_enum` gave both columns the first one's labels, which is where ORMs and `pg_dump` read them.

**Cause.** An enum's OID is made from its name, so that it outlasts new labels and restores. The catalogs kept the first type with each OID.

**Fix.** The catalogs list the later one in its source's schema, with an OID of its own. That name is already one by which a cast finds it. To put the source into the type itself would also change the OIDs of results, but it changes every stored plan and every client's cached OID.

**Test.** `PostgresTypesTest.twoSourcesEnumsOfOneNameAreListedEachWithItsOwnLabels`.

**Cost.** One pass over the followed columns whenever the catalogs are listed anew.

**Left.** A result's column still has the OID that is made from the name. A client that looks that up finds the first source's enum. A role that can't see that one at first found none (`wrong/enum-of-a-second-source-has-no-row-in-pg-type`, by a model testing the fix), and now finds its own.
