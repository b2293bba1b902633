# No backup could be taken while a store's voter was down

**How it showed.** A tester ran `backup` with one voter of a view store down. It said "store shard 1 can't spare a voter to copy: start all three first", and deleted the tables that it had saved.

**Cause.** A shard is copied from a paused follower, and pausing a second voter would stop the shard. `Backup.copyShard` took that as a reason to fail, though views can be computed again, and a backup already did without shards on other machines.

**Fix.** The backup leaves that shard out, and says so. A restore starts it empty, as it does any shard that has no copy.

**Test.** A step in `BackupTest.restoresTheViewStoresAndThenAWholeCluster`, which failed without the fix. The script is `backup-fails-while-a-store-voter-is-down`, which also makes a new history of such a backup.

**Cost.** After a restore from such a backup, that shard's views are filled from nothing. That was not timed.
