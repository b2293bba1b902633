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

### A question for a whole machine

With the changes below, where does a statement of a million rows spend its time, and which threads are busy when the views are furthest behind? It needs every node's log and a profile of the same seconds, on quiet cores.
