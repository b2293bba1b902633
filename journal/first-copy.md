# The speed of a first copy

## The problem

20 million rows took 60 s and 377 CPU seconds, where four `COPY` sessions take 5 s. The target is 8 s and 100.

## The floor

The rows are 1.4 GB as Freshet stores them. There are five copies of them, on three voters and two replicas, and five logs.

| | Floor |
| --- | --- |
| The server writes text at 1 µs a row in each of four sessions | 5 s |
| `CREATE SOURCE`, an election, a slot and the first chunk | 1 s |
| So a loop has | 250 ns for each row |
| Five logs of 1.7 GB, on a disk that syncs 1.1 GB a second | 8 s, unless they are compressed |
| 100 million insertions, with three misses of the cache each | about 25 CPU seconds |

So no loop may handle rows by itself, and whatever can be done once must be done by the leader.

## Designs

| | |
| --- | --- |
| Chunks as sorted runs under the table, merged in the background | All access is sequential, at perhaps 12 CPU seconds. But a run can't be searched for duplicates cheaply, so it needs a record of every key that the stream has touched, and chunks that are never logged twice. Checkpoints and images would need runs too. Not built. |
| Chunks written straight to RocksDB's files | About 0.5 µs a row on each of five copies, even for a table that fits in memory. Not built. |
| A node's voter and replica share a table | It saves two fifths, but ties two loops that may each be far behind the other. Not built. |
| Binary `COPY` | Keys are the server's text, and so are the stream's values. Every type would be read in two ways that must agree. Not built. |
| **The loop adds a block with helpers, each in pages of its own** | Nothing changes in what a chunk means. |

## Steps

| | s | CPU s | Machine |
| --- | --- | --- | --- |
| Before | 60 | 377 | quiet |
| LZ4 blocks; threads unpack, and then each picks its places from all blocks; pages grow fourfold to a planned size | 43 | 192 | busy |
| The leader sorts rows by stretch, so a thread unpacks its own; no counters in neighbouring objects; pages grow in one step | 30 | 149 | busy |
| Lines are parsed beside the session; big spills on four threads | 18.5, 10.7, 11.3 | 168, 116, 121 | quiet |
| Six compiler threads instead of three | 19.1, 12.9, 12.4 | 168, 119, 123 | quiet, on a busy host |

The first of each three runs was on memory that the virtual machine had never touched, as were both runs on the busy one. A page fault then costs about 5 s a gigabyte, against 0.05, and most fall inside
the collector's pauses. That was 60 CPU seconds of the kernel's in each.

Wrong guesses:

- That spilling was the cost. With the memory of that run only the last tenth of the table spills. It was one thread's cache misses, and pages that copied each row seven times as they grew.
- That a parallel insertion would take 200 ns. The first took 900: each thread read blocks that another core had unpacked, and the threads' counters shared cache lines.
- That the slow first seconds were the compilers' queue. Parsing took 26 CPU seconds with more compilers, against 32, and the whole gained nothing that could be told from the host's noise.

## A second pass

Each line is one run on 32 quiet cores, with memory that had been touched before and the table in the server's cache. Four `COPY` sessions then take 3 s. Runs differ by about half a second.

| | s | CPU s | of which parsing, and the helpers' inserting |
| --- | --- | --- | --- |
| Before | 11.3 | 115 | 28, 33 |
| Prefetching in three passes: the page, its arrays' lengths, and then the slot and the end | 10.1 | 100 | 24, 26 |
| ... with ten threads for the collector | 9.8 | 103 | 26, 26 |
| ... and less inlining. Not kept. | 10.7 | 102 | 25, 27 |
| ... or eight sessions. Not kept. | 10.9 | 119 | 34, 29 |
| On another machine: native LZ4, fields parsed from their bytes, and two batches at once for each session | 11.8 | 100 | 13, 30 |
| With three batches, 64 MB in flight instead of 32, eight threads for the collector, and Raft's appends of 8 MB instead of 2 | 9.8 | 87 | 13, 25 |
| ... or appends of 2 MB, 15 helpers and no marking. Not kept. | 9.8 | 88 | 12, 31 |
| ... or appends of 2 MB, regions of 16 MB and a first heap of 1 GB. Not kept. | 9.7 | 92 | 13, 26 |

What was kept, with commands of 3 MB instead of 4, took 11.2, 11.4 and 10.9 s at `1c0436c9`, and 94, 98 and 94 CPU seconds. That was a third machine, on which four `COPY` sessions took 3.8 s, and the old code was not run beside it.
So CPU has been saved, but **no gain in time has been shown**. The smaller commands were not timed by themselves, and may have cost some.

The three changes to parsing were not timed apart. In a profile on a busy machine, LZ4 in Java was over two fifths of it: each use of `Unsafe` goes through a check, whose counter all threads share until the code is optimised.

Wrong guesses:

- That the sessions were the limit. With eight, the rate was the same. Counters in `Copier` then showed five or six chunks waiting for the log at all times, and under three being read.
- That Raft was, since it sends a follower one append at a time. Appends four times as big gained nothing that could be told from noise, and were not kept.

## What is left

**The time is missed.** The first chunk comes after 1.3 s, and the first fifth of the rows takes 2.7 more, while the heap grows and the pages are made. The rest comes at 3.2 million rows a second.
That is the pace of the leader's loop, which takes 6 CPU seconds and stands still for 1.3 s of collections. Nearly half of its time goes on sending each chunk four times, to two voters and two replicas, with three copies in memory each time.
A replica that shared its node's voter's table would halve that, and save two fifths of the inserting and of the memory. On memory that a virtual machine has never touched, the first line took 21.5 s and 154 CPU seconds.

With 24 GB for the cluster instead of 100, the table spills several times: 23 s, 275 CPU seconds and 13 GB of disk, in one run. About 140 of those seconds went on RocksDB's files, their compaction, lookups in them, and checkpoints.

A part with no key still starts again after an election. It could go on if the stream had not touched it, but such tables are mostly logs that are always written. Telling their new rows by `xmin` fails for savepoints.
