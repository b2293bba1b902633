# The catalogs gave an enum its namesake's labels

**Found by** a model testing the clients and connectors (`wrong/catalog-gives-an-enum-its-namesakes-labels`).

**How it showed.** Two sources each had an enum called `status`. `pg_enum` gave both columns the first one's labels, which is where ORMs and `pg_dump` read them.

**Cause.** An enum's OID is made from its name, so that it outlasts new labels and restores. The catalogs kept the first type with each OID.

**Fix.** The catalogs list the later one in its source's schema, with an OID of its own. That name is already one by which a cast finds it. To put the source into the type itself would also change the OIDs of results, but it changes every stored plan and every client's cached OID.

**Test.** `PostgresTypesTest.twoSourcesEnumsOfOneNameAreListedEachWithItsOwnLabels`.

**Cost.** One pass over the followed columns whenever the catalogs are listed anew.

**Left at first.** A result's column still had the OID that is made from the name. A client that looked that up found the first source's enum. A role that can't see that one at first found none (`wrong/enum-of-a-second-source-has-no-row-in-pg-type`, by a model testing the fix), and now finds its own.

**Results, later** (`wrong/result-of-a-second-sources-enum-has-its-namesakes-oid`). `EnumNamesakes.told` gives a result's columns the catalogs' types, for its description and for the element OID in a binary array. A parameter may be declared by that OID.
Only a result with an enum pays for the pass, once for each catalog. It was not timed. A role that can't see the source's schema finds the type in `public`, since drivers join `pg_type` with `pg_namespace`.
The test is `PostgresTypesTest.aResultHasTheTypeOfItsOwnSourcesEnum`, seen failing without the fix.

**Left.** A parameter is still described by the name's OID (`wrong/parameter-of-a-second-sources-enum-has-its-namesakes-oid`). To map it in the same way is not enough: a declared one must be described as it was declared,
and a binary array must be taken with whichever element OID its client was told, even after the first source is dropped. So a statement would have to remember that.
By reading, `pg_typeof`, `pg_prepared_statements` and a binary `COPY` keep the name's OID too, as does the description of a statement that was prepared before a `RESYNC`. A binary array parameter must have it for its elements.
