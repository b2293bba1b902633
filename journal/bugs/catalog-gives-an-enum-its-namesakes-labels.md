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
The test is `PostgresTypesTest.resultsAndParametersHaveTheTypeOfTheirOwnSourcesEnum`, seen failing without the fix.

**Parameters, last** (`wrong/parameter-of-a-second-sources-enum-has-its-namesakes-oid`). An inferred one is now described as a result is. A declared one is described by the OID that it was declared with, since the JDBC
driver fails on any other. The second OID names one enum for certain: at first it was taken by name like the other, and a statement over both sources then failed when the driver prepared it again. A client then writes the second OID into a binary array, so arrays check their elements' OID as PostgreSQL does: only between two built-in types.
A binary `COPY` still writes the name's OID into such an array, which by that rule no server reads. `pg_typeof` gives a name and no OID.
