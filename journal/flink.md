# Comparing with Flink

The question was how much CPU Flink SQL needs for Lumen's views, at its best, on the very changes that Freshet got.
[The result](runs-beside-flink.md) was at first 6 times the workers', against a target of 10.

A shared generator would not give the same changes, because Lumen's commits depend on when earlier ones were
acknowledged. So Flink replays the history that `bench` writes for its oracle, and the same oracle checks it.

## Getting right rows from Flink

An earlier trial had found sharing between views (`reuse-optimize-block-with-digest-enabled`) two to three times as cheap,
but with 73 of 600 views right. Three things make all of them right:

- The sources end mini-batches themselves, and the job runs to its end, so no batch is left unsent.
- Over a shared join the planner takes `count(*)` to only ever rise, and picks a top-k that can't take a fall
  (`UpdateFastStrategy`). 19 of the 20 `carrier_late_customers_*` went wrong. We first blamed mini-batches, but it
  happens without them. Writing `abs(count(*))` avoids it.
- Two-phase aggregation, which Flink's guide advises, left the 24 `open_incidents_*` wrong. We did not find out why, and
  turned it off.

## Tuning

One run each on 8 cores, with plans shared, before the `abs` was added: so every row of this table had those 19 views
wrong.

| subtasks | mini-batch | other | commits a second | CPU for a commit |
| --- | --- | --- | --- | --- |
| 1 | 5,000 rows, 1 s | | 8,600 | 517 µs |
| 2 | 5,000 rows, 1 s | | 15,600 | 434 µs |
| 4 | 5,000 rows, 1 s | | 14,600 | 534 µs |
| 1 | 50,000 rows, 2 s | buffers held 500 ms | 10,300 | 358 µs |
| 1 | 5,000 rows, 1 s | two-phase, 43 views wrong | 12,900 | 324 µs |
| 1 | none | | 16,100 | 348 µs |

On 32 cores with 4 subtasks, batches of 5,000 did not finish in the 175 s allowed, and batches of 50,000 with buffers
held 500 ms gave the published 455 µs. We had assumed that mini-batches always help, and saw the last row only after
that run. On 32 cores that setting ended with right rows, at 333 µs and 22,000 commits a second, so it is the one that we
compare with. Meanwhile the workers went from 75 to 28 µs, with one key range for a small group, fewer moments and
[standbys that leap](cost-of-a-step.md).

## A run that was thrown away

Three pairs were run. In the first, Freshet was tried at 100,000 commits a second, fell 100 s behind (through a fault
of the load driver under a backlog, since mended) and was cut off. The
retry began in the same folder while the first driver was still writing its history there, and its check reported 1,096
wrong answers. A mixed history would cause that, and the two later runs had none, but the files were not kept, so the
cause is inferred. Each run has since had a new folder for its history, so two can no longer be mixed.
