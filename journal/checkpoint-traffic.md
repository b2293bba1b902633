# What workers' checkpoints cost the disk

## The problem

At full load, every log's sync [stalled for seconds](ticks.md#the-disk-stalls), some 45 s after the load began. Workers' checkpoints were paced by their pause and their CPU time, and on 16 threads both are
small. So Lumen's standbys wrote 2 to 4 GB every dozen seconds, and kept four rounds. Nothing was synced, and at a tenth of the memory, or after 30 s, the kernel wrote it all at once.

## Do they earn it?

They serve only when a group loses every run. Lumen's dataflows at a quarter of the size, on four slices, one run each, with the sizes multiplied by four:

| a structure moves to files at, for each slice | heap, GB | checkpoint, GB | a commit, µs, and in the background | fill and moving, CPU-seconds |
| --- | --- | --- | --- | --- |
| never | 4.9 | 4.3 | 21 | 48 |
| **4 MB** | 3.0 | 1.9 | 24 + 1 | 75 |
| 1 MB | 2.3 | 1.05 | 24 + 2 | 92 |
| 256 KB | 1.9 | 0.6 | 28 + 5 | 120 |

No setting makes them small enough to take every few seconds. But a backlog goes in one leap, at 9 µs a commit, so a checkpoint that is a minute old still costs only 22 CPU-seconds, and the stores
needn't compare every row again. They earn their keep at that pace, and hardly more at a quicker one.

| option | verdict |
| --- | --- |
| Keep the pace, and write each one back gently (`5e82147a`) | No stall, but by arithmetic 160 MB/s for good, which is 14 TB a day. |
| Delete each before the kernel writes it | It holds only on a machine with memory to spare, and none would survive a loss of power. |
| Only changed pages | [Nearly all have changed](standby-or-checkpoints.md). |
| **One when the changes since have paid for it, at 128 bytes a row** | About 30 MB/s at Lumen's rate, by arithmetic, and little when idle. |

Two are kept, at least 20 s apart, so the older has reached the device. The rule that kept one for each of the last two minutes is gone.

## Writing back

The sorted files are unsynced too, and a fill leaves over a gigabyte of them. So `WriteBack` takes every scratch file that has lasted 5 s, a megabyte at a time, and rests seven times as long as each piece took.
It uses `sync_file_range`, since a sync of each piece would commit the file system's journal too. Creating a checkpoint's files had also synced two names for each slice, inside the pause.

In three runs at full load afterwards, the worst freshness was 143 to 275 ms, and commits' p99 26 to 73. The changes were not measured apart.
