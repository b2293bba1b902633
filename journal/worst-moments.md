# Restarts, failures and a big COPY at full load

Lumen at full size, one run each at `dc0064d5` on a 32-core machine that ran nothing else, with `--seconds 10 --warm-up 12`. No answer was wrong. During
the first, the machine's host took a third of a core on average.

| scenario | worst freshness | also |
| --- | --- | --- |
| `rolling-restart` | 4.2 s, and 5.7 s by the timeline (7.2 and 12.3 s at `1a5ff21`) | Commit p99 700 ms, read p99 4.7 s. At most 640 ms in each batch without the second gateway, 1.4 s while clients were spread, and 950 ms at the very end. |
| `node-loss` | 1.25 s | A worker 318 ms, a replica 262, the primary 418, a store's leader 257, the controller's leader 655, a gateway 1,119. That gateway's subscribers were current in 3.0 s. |
| `three-failures` | | Fresh again 8.5 s after the lag ended. Commit p99 5.3 s. |
| `exploding-join`, with 256 MB of disk for a range | 1.05 s | The view in the same group was at most 576 ms behind. |

## A rolling restart

At first 13 JVMs started at once on one machine, which took all 32 cores, and six leaders changed in the same instant. Three at a time,
with leaders last and one by one, mended that. A node also closes its links before it ends, and a store ends a lease when its holder's link closes.

We took the slow reads for a new gateway's fetching of 600 views, and had it fetch them ahead. The slow reads stayed. They come when the second gateway's clients all
move to the first, which has served nobody yet and runs cold code. Half of them moving to a cold gateway cost 1.4 s. So clients are now spread after each
gateway's restart, and not only at the end. That has not been timed.

## A merged group's takeover

It cost at most 205 ms in `merge` at scale 0.3, so the 3.7 s that was once seen did not come back. The likely cause was found by reading: the last flush of a fill holds
a range's loop for 3 to 4.5 s, after which the run judged by reports of that age that it had caught up. The store now checks.

## A COPY of a million shipments

Its views were 6.3 s behind at `37237e0`, and nothing since has been aimed at the largest part:

| from the commit's answer | |
| --- | --- |
| 0 to 4.4 s | Three ranges compute the 198 views over `shipments`. The profile is flat: trees for `min` and `max` 20%, packing rows 14%. |
| to 5.6 s | The stores stage the deltas. |
| to 6.3 s | The mirrors take them. |

More ranges would cost cores all the time. The way out is to begin before the commit, on the pieces that the replicas already have, in a standby that is
thrown away if the transaction fails. The stores and mirrors alone take 2 s, so they would have to begin early too. None of that is built.

A first COPY of 3 million rows ran at 300,000 to 320,000 a second on a busy machine. The primary's loop took 2.5 µs a row, and the gateway's one parser 1.4.
