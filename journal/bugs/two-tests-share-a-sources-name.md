# Two tests shared a source's name

**How it showed.** The developer saw `PostgresMigrationsTest` count two snapshots of the source `moved`, where it expects one.

**Cause.** `PostgresEvidenceTest` has a source of that name too, and snapshots are counted in a shared cluster's logs. Those showed one from each test. So it failed whenever the two classes ran in one JVM.

**Fix.** The source has another name, and so has one of two that were called `crowded`. No assertion has changed.

**Test.** None but those tests. A search of the tests over PostgreSQL found no other pair.

**Cost.** None.
