# A second restore wiped the cluster that the first had made

**How it showed.** A tester who had not written the code ran `restore --new-history` twice, and held the second up while it verified the backup. The first finished and took a commit. The second then deleted that cluster.

**Cause.** The folder was checked before the verification, and locked after it with no second look. By reading, the developer also found that the lock was lost at once: syncing the mark closed another channel to its file.

**Fix.** `UnfinishedMark` checks the folder under the lock. A mark gives the right to delete only once it has been seen alone in its folder, which it records, and it is synced through the channel that has the lock.

**Test.** `UnfinishedMarkTest`, seen failing with the checks taken out and the old sync put back. The script passes.

**Cost.** None.
