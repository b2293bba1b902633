# Append tables in bundles

**The problem.** At 500,000 events a second Freshet [took 368,000](kafka-throughput.md), and less as the table grew. Each record was a random insert into five hash tables, was sorted again to spill, and was
compressed again by every checkpoint.

## The layout

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Sealed files in the order of offsets | The least work for each record. But snapshots, key ranges, the old rows under a snapshot, checkpoints, copies to a peer and backups all go by the hash of a key, and each would need a second form. |
| Keys whose hashes lie together | It saves the cache misses, and none of the work for each entry on disk. |
| **A hundred records in one stored row** | Chosen. All of those stay as they are, and do a hundredth of the work. Only the reader's projection and expiry look inside. |

A bundle's rows go to one key range and slice, which is as good as any for a table with no key. The index for expiry has one entry for a bundle, under its oldest row.

## Rows that expire from the middle of one

The bundle is logged again without them. If its times are far apart, that can happen for each row.

The first rule let a bundle wait for its last row, by up to a thirty-second of the rows' life. It bounded the cost, but the benchmark's check failed at once: a bundle may hold the end of one partition's records and the
start of another's, so a truck's later position expired before its earlier one, and the view went back to that. It equalled a recomputation, and nobody would want it.

Now each pass takes all that is due, and the next waits if this one kept over four rows for each that went. `ExpirerTest` counts the bytes logged, for each byte stored:

| Times are out of order by | Logged |
| --- | --- |
| nothing | 1.5 |
| 5 s | 21 |
| 5 minutes | 14 |

Without the pause the last would be about 127, by count. Rows that were due still went in no set order within a pass, which [a later change](expiry.md#in-order) mended.

## Where the time goes

**The question** for one quiet machine of 32 cores: with bundles, does `bench-events` keep up with 500,000 events a second, and if not, which stage holds it back?

With bundles alone it kept up for 70 s, in two runs on a virtual machine whose host withheld 4.3 of its cores: 493,000 and 464,000 a second, by the time of the last event. Freshness had a p99 of 4.8 and 4.9 s.
Capture took 5.7 cores, workers 6.6 and stores 3.0. The disks took 594 MB a second, syncs took up to 0.4 s, and the stores' applying was most of the wait.

The workers' state still grew, which the earlier entry could not explain. **The top-k was planned in two stages,** since the optimizer guessed that the keys were few. The first stage takes its rows back, so the second didn't count as
append-only, and kept every row that had ever been the latest of a slice. A top-k by key over an append table now has one stage.

With that, at `34845f196`, one more run of 70 s took 490,000 a second, on a host that withheld 1.2 cores. The workers fell to 2.2 cores and their disk stayed at 71 MB. **Freshness was no better:** from acknowledgement to the
latest position, a p50 of 0.48 s and a p99 of 8.1 s. Computing had a p99 of 88 ms, and the stores' applying of 3.8 s. Capture's disk reached 11 GB and its memory 9.5 GB. Five minutes have not been run.

## It is the disk

We had taken the stores' applying for the limit. Three runs of 45 s on a quiet machine of 32 cores, close to `19c944d9d`, say otherwise.

| | Events a second | Freshness: median, p99 | Applying: median, p99 | Cores of capture, stores, workers |
| --- | --- | --- | --- | --- |
| As it was | 484,000 | 4.3 s, 7.8 s | 1.4 s, 6.7 s | 5.3, 2.6, 2.7 |
| Every folder in memory, the broker's too | 496,000 | **104 ms, 168 ms** | 38 ms, 76 ms | 3.8, 2.6, 1.9 |
| On disk, with steps of up to 4 MB in one piece, 16 MB in flight, and no later replanning | 465,000 | 0.35 s, 5.7 s | 43 ms, 3.3 s | 3.6, 1.8, 1.4 |

No thread is over half busy. The one disk takes 490 to 540 MB a second: about 220 of capture's, 180 to 230 of the stores' and 100 of the broker's. A store's voter writes each change three times, to its log, to a file of history and
in a checkpoint's 15 s of history.

Syncs took over a quarter of a second every 5 s. That is the period at which the benchmark's topic ended its segments: the broker syncs each, so 16 of them, with 500 MB, went at once.
Their ends are now spread out. The bytes are the same.

The first run never made up for a stall, since a publisher has only 2 MB in flight and needs over 30 MB a second. The third did, until the disk stayed slow from its 30th second on, for a reason that we don't know.
Its limits were not kept. A piece of 4 MB would hold every other view of the shard up, for long if its rows are on disk, and the tail was hardly better.

Both runs of the group are also filled again whenever the table has grown eightfold, though they have no join to plan. In memory that took 3 s at 15 million rows, with a worst freshness of 243 ms, so it was left.

### Five minutes

One run at `fa0e235e7`, with the segments' ends spread out, took 487,000 events a second, and all 4,748 frontiers were right. **Freshness missed by far,** with a median of 8.6 s and a p99 of 26 s.
We had hoped that the broker's bursts were most of it, but the worst of the first 20 s was already 9.7 s. So spreading them gained nothing that shows.

The disk took 570 MB a second throughout, while 15 cores were idle. Capture's share had grown to 340, where its log needs 19 for each of five copies. Its RocksDB compactions were among the busiest threads. The stores wrote 123, and the
lease changed hands nine times in the first 70 s. The cluster and its broker ended with about 55 GB.

What is left to try, in order of bytes: bundles in sealed files that are never compacted or copied into checkpoints; a store that writes its history once; and a publisher that adds up the steps which wait, since any number of them
change at most 200,000 keys.
