# An interrupted backup could not be run again

A model testing the operator's tools found it.

**How it showed.** After `backup` was killed, the same command said that its folder "exists already". A scheduler that tries again never got that night's backup.

**Cause.** The folder's existence was the only lock, and told nothing of whether its maker still ran.

**Fix.** A backup holds a locked mark in its folder, as a restore does (`UnfinishedMark`). A folder with the mark, no holder and no `SHA256SUMS` is emptied and used again.
The mark is left out of the syncing and the checksums, since opening it a second time would give up the lock.

I first meant to write to a neighbouring folder and rename that. It would have left litter beside the backup, where the operator had named nothing.

**Test.** `WholeBackupTest.anInterruptedBackupIsBegunAfresh`, and the script of this name. `twoBackupsNeverShareAFolder` now goes through the mark, and the script has two processes.

**Cost.** A few syncs.

**What the fix broke.** A model testing it saved a second backup inside an interrupted one's folder, and ran the first again, which deleted it (`backup-run-again-deletes-a-finished-backup-inside`).
I had taken over the restore's rule, that all beside the mark is the command's. A backup now deletes only the names that it writes, and refuses a folder with any other. `aBackupDeletesNothingThatItDidNotWrite` tests that.
