# A restore that was run again deleted the backup that it was to read

A model testing the operator's tools found it. By reading, 0.4.0 has it too.

**How it showed.** After an interrupted `restore --new-history`, a fresher backup and a note were put into its folder. The next restore deleted both, and then failed.

**Cause.** A restore took all that was beside its mark for its own. [Backups](interrupted-backup-cannot-be-run-again.md) had been mended for the same rule, and I had not gone back to where it came from.

**Fix.** `UnfinishedMark` can no longer delete a name that its command doesn't write. A restore's are the cluster's fixed files, and the folders of the nodes in its cluster file, which goes last. Anything else stays, and so does the folder.

**Test.** The script of this name, and `UnfinishedMarkTest.aRestoreDeletesNothingThatItDidNotWrite`.

**Cost.** None. What is put inside a node's folder, or inside `logs`, still goes with it.
