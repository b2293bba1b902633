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
