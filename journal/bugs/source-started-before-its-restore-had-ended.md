# A source started before its restore had ended

**How it showed.** `restore --new-history` of a backup with 1,000 views failed with "column k of table s.t has been dropped", and deleted the new cluster, if PostgreSQL had had a migration since the backup
(`lost/big-backup-cannot-be-restored-after-a-migration`). A tester who had not written the code found it,
and then that a `REVOKE` that was waiting for a name was lost in the same way (`security/big-restore-forgets-a-revoke`).

**Cause.** Definitions are sent in batches, and the source was in the first. The capture nodes took a snapshot at once and put the server's present tables in the catalog, which then refused the later views, planned for the backup's tables.

**Fix.** The source is created on hold (`PostgresSourceDef.held`), and the capture nodes leave it alone until the last batch alters it. Indexes and grants are in by then too.

**Test.** `CaptureSimulationTest.aSourceThatIsHeldStartsOnlyOnceItIsAltered`, which failed without the capture node's part, and the script.

**Cost.** The snapshot starts after the definitions are in. One optional field in format 4.
