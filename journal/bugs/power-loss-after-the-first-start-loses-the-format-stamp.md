# New files were lost with the power

Scripts: `power-loss-after-the-first-start-loses-the-format-stamp`, `power-loss-after-a-spill-loses-the-source`.

**How it showed.** On ext4 without a journal, nodes refused their own folders after a loss of power, or every voter dropped its checkpoint.

**Cause.** `FolderDisk` synced the folder that names a new file, and never the file. The format stamp and RocksDB's log are empty, so nothing else synced them.

**Fix.** A new file, a new folder and every file of a saved map are synced themselves, before their folder.

**Test.** `NodeFolderTest.newFilesAndFoldersAreSyncedThemselvesEvenIfEmpty` records the JVM's `FileForce` events.
It was seen failing with the fix undone.

**Cost.** One more sync for each new file. It was not timed.
