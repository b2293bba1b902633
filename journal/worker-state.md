# A worker's state on disk

## The problem

Workers spilled to RocksDB, and were then about ten times slower. Full Lumen on a 20 GB plan had filled 17% after 40 s, and 101 million rows
took 106 GB in workers. Groups, percentiles and recursions could not spill at all.

A list of Lumen's operators by size showed the way. Two thirds of the state was a dozen join indexes with rows of 6 to 12 bytes, each of
which took 49 in a hash table. The state was not big, only loosely packed.

## The options

| option | why, or why not |
| --- | --- |
| RocksDB with sorted batches or `MultiGet` | A chunk's 1,000 probes land in 1,000 different blocks, so sorting saves no read. `MultiGet` needs a key's rows as one value, which a hot key rewrites for every change. Not built. |
| [Our own store behind `DiskMap`](storage.md) | No better at seeks: the interface has values that replace each other, an array for each key, and compressed blocks. |
| Our own files, mapped | Saves a system call, but counts as resident memory, stalls the collector at a page fault, and hides from the simulator. Not built. |
| **Our own files of signed counts, read in blocks of 512 bytes** | Nothing to decompress, no read before a write, and a checkpoint is links. |

## RocksDB against those files, on Lumen

`query/dataflow/benchmark Lumen SCALE 1` with `ROOM_MB`: all six groups on one thread, in CPU time, with the background's after a plus. Three runs of each,
side by side on 32 cores at a load of 25 to 50. RocksDB's side is c80e6af with the same room, a block cache of at most 64 MB, and 100 steps where ours has 600. Its background was not timed.

| scale, and room of a range | store | fill, s | a commit, µs | heap, MB |
| --- | --- | --- | --- | --- |
| 0.05, 8 MB | RocksDB | 21.0 to 22.9 | 115 to 137 | 55 |
| | files | 10.3 to 10.5 + 4.4 | 57 to 58 + 17 | 42 |
| 0.2, 32 MB | RocksDB | not done after 170 | | |
| | files | 21.6 to 25.0 + 7.1 | 28 to 29 + 5.5 | 150 |
| 0.2, 1,000 MB | files | 9.1 to 10.5 | 20 to 22 + 2.2 | 390 |
| 0.2, no limit | the heap alone | 9.1 to 10.2 | 17 to 20 | 810 |

The files are twice as good at the smallest size, and the gap grows with it. Workers no longer load RocksDB. The other nodes keep it.

The row with 1,000 MB shows what small checkpoints cost where memory is plentiful: about 5 µs a commit, or 0.2 cores at Lumen's rate, and as much
again for standbys. One run each of d9408542 at full size, on a quiet machine: a plan of 20 GB took 18.0 GiB and 15.4 cores at a p99 of 101 ms, and the
default plan 33.6 GiB and 15.4 cores at 89 ms. After `kill-all` gateways called the views fresh at 13 s, and the last subscriber had them at 20 s, where a refill had taken 41.

## The latest changes of a hashed bag

One run each at scale 0.5 with 64 MB a range, on a busy machine. The heap alone took 27 to 30 s and 17 to 21 µs.

| | fill, s | a commit, µs |
| --- | --- | --- |
| in the B+ tree, with a filter | 69 + 12 | 35 + 3.6 |
| in buckets in the hashes' order, and probes fetched ahead | 60 + 17 | 28 + 5.6 |

What is left is flat. With 8 MB a range, the system call for a block is two fifths of the slowest group's fill.

## What we had wrong

- **That dropping a layer frees it.** Each idle cursor kept the tree that it had last seen. At 100 million rows workers held 552 MB of trees against a budget of 251, and five died.
- **That every big structure should move at once.** With plenty of memory that made a full fill 36 s instead of 26. A fill now hashes, and moves afterwards.
- **That moving 4,096 entries at a time bounds a step.** The flush that followed looked for room at each entry, and so moved the whole table, in up to 1.7 s.
- **That the collector would free a run's files.** It was asked to only if the run had bytes on disk, which an empty or half-written map has not. And a view that was dropped from a living
  group kept its operators for good.

## Not built

- A copy of each checkpoint on another worker. A group whose workers never come back is filled again, and so is a run that splits. On paper new files are a few megabytes a second, but the
  pages from the heap are hundreds for each checkpoint. They would have to be written as files first.
- Less room for a standby than for a holder. Both read the same blocks, so it would move cost and save none.
