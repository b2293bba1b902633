# A synced checkpoint was damaged after a loss of power

**Found by** CI, and again in the [trials that followed](../tests-that-failed-by-chance.md#a-checkpoints-file-that-was-damaged-after-a-loss-of-power).

**How it showed.** On ext4 without a journal, in 1 of 46 cuts, a replica found a synced checkpoint's file damaged or missing. No row was lost.

**Cause.** Very likely `e2fsck`, which that file system needs after a cut. It takes two things at once.

1. A deleted file's inode has not been written back, and a newer file has its blocks. `e2fsck` then copies the shared blocks to free ones. It did so after each of five cuts of the real script.
2. No `fsync` saves a block group's count of unused inodes. The first pass skips the inodes past that count, and takes their blocks for free. So the copies land on synced files.

A model with no Freshet in it deletes 80 files, writes and syncs 200 that cross that count, and cuts the power. `debugfs` reads each damaged file from the image as it was before the repair.

| file system | cuts | with shared blocks | with damaged files | damaged files that were whole before `e2fsck` |
| --- | --- | --- | --- | --- |
| ext4 without a journal | 14 | 2 | 2 | 5 of 5 |
| The same without `uninit_bg` and `metadata_csum`, which has no such count | 14 | 6 | 0 | |

The replica's own image was not kept, so that it met this very harm is inferred. [The cluster file had met it before](commands-never-synced-their-files.md).

**Wrong guesses.** The earlier models lost nothing, and neither did the first two of this one: each had shared blocks or skipped inodes, but not both. In the real script, eight files of a checkpoint were
missing after one cut. Their names were not on the device, and no node complained, so that checkpoint was unfinished.

**Fix.** None in the product, whose files were on the device. Syncing the whole file system at each checkpoint would hide the harm, but stalls the logs. The manual asks for a file system with a journal.

**Test.** `lost/power-loss-after-a-spill-loses-the-source.py` runs without that count, and so can again fail on any node's complaint about any checkpoint.
