# Restore and drain refused what the manual allows

Script: `promise/restore-refuses-a-backup-from-before-a-shard-joined`. Found by a tester who had not written the code.

**How it showed.** `restore` refused a backup that was older than one of the shards. A `drain` that was interrupted, and run again after
the node had left, failed because it didn't know the node.

**Cause.** The first was a check from before a shard could start empty. The second looked the names up in the newest membership alone.

**Fix.** If a shard has joined since the backup, all shards start empty, since the copies hold views that have moved. `drain` passes over
a name that its cluster file has and the cluster no longer does. A name that neither has is still an error, since it may be a typing mistake.

**Test.** `RestartTest.aDrainIsRunAgainAndABackupOutlastsANewShard`.

**Cost.** None. Until a command has brought the cluster file up to date, `status` on one machine still lists the node that has left.
