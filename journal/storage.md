# State on disk

## The problem

Every table, index and view was on a Java heap and was rebuilt from logs. Inserts killed voters at 490,000 rows on a 4 GB plan, a
1 MB view that was rewritten in a loop killed its store, and a cluster of 101 million rows could not start again.

## Where to put the disk

The code above relies on two things that its hash tables give for nothing: an image that needs no closing, and a fork.

| option | why, or why not |
| --- | --- |
| Page the existing tables in and out | Pages are 50 KB and changes land everywhere. On paper Lumen would move 15 GB a second. Not built. |
| One RocksDB for a node, a prefix for each table | A fork would copy the table, a drop would wait for compaction, and catching up would swap the database under its readers. Not built. |
| **A map's recent changes on the heap, over a RocksDB of its own** | A fork and a checkpoint are hard links. A map that fits never touches RocksDB. Changes go in as one sorted file, so its log and write buffer are unused. |

The storage asks its owner which maps exist, and isn't told when one ends. Weak references would have made the simulator's choice of
what to spill depend on the collector.

Workers add signed counts to a tree, and a background thread adds those to the disk, so a change never waits for a read. A join index
becomes such a tree, keyed by its key's hash. Keeping each key's rows as one value would give point lookups and filters, but one hot key
would then be read and written whole for every change.

## RocksDB, or a store of our own

The trial ("Try a store of our own behind DiskMap") has mapped files of LZ4 blocks, with filters and first keys on the heap. It has no
checksums and saves nothing, which flatters it. `DiskMapBenchmark`, 4 million rows of 70 bytes, three runs of each, side by side on 32 cores
at a load of 20. CPU microseconds for each entry:

| | RocksDB | ours |
| --- | --- | --- |
| load | 1.7 to 1.9 | 2.0 to 2.1 |
| update | 3.3 to 3.9, and more afterwards to compact | 2.5 to 2.9 |
| get | 7.9 to 15.7 | 4.1 to 5.1 |
| get of a missing key | 0.7 to 1.0 | 0.4 |
| seek, and read three | 7.6 to 8.6 | 7.0 to 7.7 |
| scan | 0.3 to 0.5 | 0.1 |

It had to be twice as good on the main job. Joins on disk spend their time in seeks, where it is no better, so RocksDB stays. **The two were not
compared on Lumen itself.**

One run each of RocksDB's options, in microseconds of CPU for a get, a miss and a seek: partitioned filters in the cache 7.2, 1.6, 9.4; filters
in memory 5.0, 0.6, 7.0; mapped files as well 4.2, 0.8, 11.0; and uncompressed 4.5, 1.4, 14.5 in 450 MB against 140. Filters are in memory.
[Later](memory-plan.md#making-spilled-tables-fast) the block cache went, and much of a get turned out to be the disk.

## What we had wrong

- **That a budget is enough.** Updating one 14 MB row killed voters of 128 MB whatever the queues' limits, since the row is copied some 25 times on its way.
  The JVM now has room beyond the plan. Then replicas died of a cache that counted pages and not bytes.
- **That a window may drop an entry that is bigger than itself.** The third voter was then always behind, and caught up ten times in 6 s before it ran out of memory.
- **That merging big transactions can wait.** A replica replayed 5,000 commits a second after a power loss. We believe that each change searched
  dozens of unmerged layers on disk, and now merge as fast as pieces come. It was not reproduced.
- **That a full disk is the view's fault.** The simulator found seven seeds in which one worker's full disk stopped a view for good.
- **That the primary's memory covers what replicas haven't synced.** After every machine lost power it had only what followed its checkpoint, and both
  replicas threw their logs away. Checkpoints now keep the last seconds.
- **That an empty replica may start its log at the present.** Two disks lost ten minutes apart lost the kept log. It now takes its peer's.
- **That sources would be the slow part.** A quarter of Lumen ran at p99 50 to 70 ms with 13 MB of each source in memory. Workers are: with 8 MB
  for each range they fell 20 to 70 s behind, and at full size on a 20 GB plan the fill had reached 17% when we stopped it after 40 s. Each probe of a spilled index is a seek
  of about 8 microseconds, for every row of a fill. Probing in sorted batches, or filling by merging, is what to try next.
