# Two backups to one folder spoiled each other

**How it showed.** The developer found it by reading, while adding a test of two backups at once. A tester who had not written the code then saw both exit with 0 and leave wrong checksums, or both fail.

**Cause.** Each checked that the folder did not exist, connected to the cluster, and then took the folder whether or not it did.

**Fix.** Making the folder is the check.

**Test.** `WholeBackupTest.twoBackupsNeverShareAFolder`, seen failing with the old way of making it. `BackupTest` now also has two backups wait for a third that is copying a voter, and failed with that lock taken out.

**Cost.** None.
