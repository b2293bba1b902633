# Waiting standbys, leaps and readers' moments

## The problem

A standby left a moment alone for 300 ms and then computed it, so every big step was computed twice at once. A backlog went in leaps of 16 moments, so that holder and standby would mostly stop at the
same ones: 57 leaps after 30 s of lag, which the standbys repeated.

## How a standby knows that the holder is at work

| option | verdict |
| --- | --- |
| The holder's pieces | A group of aggregates has no output until its last pass, and a shard may get none at all. |
| Empty pieces in the log | They would queue behind real ones, and cost a sync each. |
| The share of the input that is done | A run that reads by itself doesn't know the total. |
| An announcement that the leader only passes on | Built. Safety doesn't rest on it, so it needn't be logged. It names the step's end, so a standby that joins in makes the same leap. |

The holder judges its own pace, since it has the rows and the clock: 3 µs a row. At the promised 2 µs, a standby that joined in would finish no sooner, as it must overtake and then send everything again.
A long step with few rows always counts as late, so a stuck holder is replaced as quickly as before.

**Lingering.** A light group's holder finishes first, and its standby would then take cores from the heavy groups' holders. So standbys wait on after a burst. With 2.5 s they still started
while the slowest holder had 1 to 3 s to go, and took 0.5 to 1.8 cores of the first 3 s. It is now 4 s. The price: a holder that fails within those seconds costs one more computing of the step.

## How far a leap goes

To the last moment would be wrong under a steady replay lag: views would stand still for the whole lag instead of trailing by it. To the last position that a replica has reported would keep a slow run
a step behind for good. So the bound is that position's moment, plus the time since it was heard. A standby's rest is counted from the same bound, or under lag it would race its holder.

**Not quite one leap.** With a single leap, the worst freshness after a big step was 0.1 to 1.0 s above that step's own. The commits just behind it had waited nearly as long, and then waited for
the whole backlog too. So a holder takes the oldest 0.6 s first.

In `three-failures` at full size, each group's backlog now goes in three or four big leaps, which begin while the replicas are still replaying (1.3 to 1.5 s). Recovery was still 7.7 s, against 8.1 to 8.5, in one
run with 8 slices: each of four groups has 1.3 to 1.7 million rows to compute, at 1.7 to 4.7 µs a row. At `30f8e0eb` it was 5.9 s, where the target is 3, and the views over `orders` alone reached 0.9 s, where it is 0.4. They share their workers and the machine with the groups that are catching up.
[Computing is the limit](streaming-big-steps.md#the-limit-and-wrong-guesses).

## A paused holder

The standby rested for 300 ms, and then had to be ahead for 300 more. The rest is already evidence, if the standby's own step then came promptly, so it now claims at once in that case. The claim still states
the holder's progress, so a stale report does no harm. A worker that was stopped at full load cost 0.4 s. The price is a needless takeover when a collector or a saturated machine stops a holder for a quarter of a second, which was seen
about once in each run with big steps.

## Readers' moments

Each read-only transaction asked for a moment of its own, at which every group had to stop: 153 a second took groups from 25 to 108 steps a second. A bucket of extra moments would still add its whole rate under a crowd.
So requests that get no moment use up the bucket too, and a crowd adds none. In the simulator, 1,500 readers in 10 s now leave under 415 moments, of which 400 are regular, and a reader every 131 ms waits under 12 ms.
While nothing commits every reader gets a moment at once, and runs take at most one step an interval for those. One client that writes and then reads in a tight loop now waits for the regular moments too.
