# A backup that was taken during a forced switch could not be restored

**How it showed.** A tester who had not written the code killed two voters of a shard, changed a column's type in PostgreSQL, and took a backup. It reported success, and `restore --new-history` ended with
`relation "s.t" does not exist`, so not even the built-in tables came back.

**Cause.** A change of followed tables replaces them at once, and their views only when the stores have closed them. The backup had the catalog in between, and the restore made the old definitions.

**Fix.** The restore makes the closing switches first (`Catalog.switched`). So backups that exist already can be restored too.

**Test.** A case of `FollowedTablesTest` covers the new method. The script failed for the tester, and passes.

**Cost.** None.
