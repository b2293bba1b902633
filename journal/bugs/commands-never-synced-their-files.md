# Commands never synced their files

Scripts: `power-loss-undoes-a-restore`, `power-loss-empties-keys-and-certificates`, and the cluster file's part in
`power-loss-after-the-first-start-loses-the-format-stamp`.

**How it showed.** After a loss of power a finished restore was undone, keys and `url` were empty, and `cluster.json` was gone.

**Cause.** Renames, new folders and some new files were never synced.

**Fix.** `Durably` syncs the thing and the folder that names it, and every command writes through it. `init` now refuses nodes' folders
that have no cluster file, as `up` does.

**A wrong guess.** With those syncs `cluster.json` still vanished on ext4 without a journal, in 1 of 4 runs. I blamed the unsynced `run` and `logs`
folders, whose blocks `e2fsck` had found stale. Syncing them changed nothing: 1 of 4 again. `e2fsck`'s own output showed the cause. No `fsync` saves a block
group's count of unused inodes, so its first pass didn't see the new cluster's folder, took that folder's block for free, and cloned another file's block over it.
`up` now syncs the whole file system once, after a cluster's first start. Files that are made later are still exposed to that repair, which is why the manual asks for a file system with a journal.

**Tests.** `ClusterFolderTest.whatInitAndCertificateMakeIsSynced`, and the scripts, which cut the power of a real file system.

**Cost.** The first `up` waits for the file system's dirty pages: 0.1 to 1.3 s on a busy machine.
