# Pacing a big transaction at its source

With long jobs side by side, a commit no longer waits for the lane. It can still wait behind pieces. On a source whose tables had spilled, one-row commits stood still for 2.5 to 3.3 s beside an `UPDATE` of a million rows, and for 12 s beside a `COPY` of 10 million.

A node stops applying when its maps are at one and a half times their budget during a spill. The big job stopped at the same mark, so it always used up the room first. The same held on replicas, where it stops the gate.

## Options

| option | verdict |
| --- | --- |
| **Bulk work stops at a quarter over the budget** | Long jobs, merges and, through reports from the replicas, pieces. Commits keep the other quarter. |
| Wait for every replica's replay | One that is sick or far away would set the pace of every load. |
| **Wait for the furthest replica**, for 2 s at most | The gate moves readers to it. |
| A window that aims at a fixed latency | It collapses on a long round trip. |
| **A window that goes by latency above the least seen** | It replaces the two fixed windows of 6 and 24 pieces. |
| Poll for room every 10 ms | Tried first. Merges ended later, a checkpoint caught one half done, and `BigCatchUpTest` saw a voter fetch 20 MB in place of 16. Waiters are now woken by the spill's end. |

The merge of a big transaction used to wait 4 s, to leave the cores to the views. Those have now computed it before, and any other seal ended the wait anyway, so it is gone.

## Numbers

`SourceBenchmark` with heaps of 2 GB and 10,000 one-row commits a second, on a machine at a load of 29. One run each. The three kinds of pacing were not timed apart.

| | took | worst commit | worst replay |
| --- | --- | --- | --- |
| `COPY` of 10 million rows | 65 s | 162 ms | 16 ms |
| `UPDATE` of 11 million | 222 s | 613 ms, and 1,068 in the 5 s after it | 112 ms |

That `UPDATE` spent 13% of the loop's samples looking up keys that it was about to write for the first time, and 17% looking up old rows one by one. Both lookups are gone, as is the one for each staged row. That has not been timed.

## Why commits waited 38 s beside ten million rows

No commit was blocked. The primary's loop was over its capacity, and the backlog grew for as long as the `COPY` ran. We had guessed at an index that was not ready, but Lumen's commits all go by key.

A node spilled its biggest map. As the workspace grew, that was the table of shipments itself, so Lumen's commits began to read their rows from RocksDB: 123 of the loop's 456 samples in ten seconds, and none before.
The budget then shrank by half of what was on disk, the workspace included. Each commit also searched the workspace. The `COPY`'s own rows took 10 to 24% of the loop. That profile is from a crowded machine.

| change | why |
| --- | --- |
| A transaction's own maps spill first, and don't shrink the budget | The table stays on the heap until the merge. |
| They know their lowest and highest key | A commit outside that range reads nothing. It is no help with random keys, for which RocksDB has its filters. |
| Other threads scan and filter, and pair new rows with old | The loop sees only rows that pass, and pieces that are ready. |
| While requests queue, long jobs get a turn every 10 ms | Commits go first. |
| The transaction begins in the log while its statements run | Shadows load meanwhile. |

They were timed only together, [once](where-the-time-goes.md#with-the-rows-off-the-loop): the worst commit until the seal fell to 1.6 s, and the statement from 211 s to 80.

A `COPY`'s inserts are still on the loop, at 1.3 µs a row. Other commits must be able to ask the workspace for a key at any time, so a helper would need a lock on it, or an image for each batch.

### After the seal

That run then stalled for 7 s. Five seconds after the seal, syncs took over a second on every node, while five nodes merged and spilled at full speed and the old holders made up for the transaction.
At a million rows the merge also gave the source's nodes pauses of 150 to 230 ms, just as the views were switched. So beside commits it now waits 2 s, and rests 8 ms after each page.
That would have kept indexes from serving for minutes, so the primary indexes a transaction's rows as it stages them.

**Whether this ends the stall is not known.** The one later run of ten million was on a host that withheld about 8 cores, and was stopped before its seal.
In those runs 2.5 to 4 GB were dirty throughout, so the kernel's own writing back is a second suspect.

### What a starved machine showed

With 8 to 13 cores withheld, Lumen's commits were queueing before the statement began.

- **A turn every 10 ms is 25,000 rows a second.** A `DELETE` of a million took 58 s, of which 33 went to finding its rows, and the backlog grew all the same. A share of the loop's time would be better than a number of turns.
- **An early beginning that runs out wastes its shadows.** After 6 s all four were dropped, and loaded again at the commit. One load stopped a worker for 0.7 s. A scan knows how far it is, and could begin when 3 s are left.
