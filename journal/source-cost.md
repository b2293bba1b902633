# What a commit costs a source

## The problem

At Lumen's full load the sources' 15 nodes took about 5 of the cluster's 16 cores, and commit p99 was far above 10 ms. Our
guess was the statements: hashing, evaluating, encoding.

A profile of one source at 25,000 updates a second said otherwise. Running statements was a ninth of the primary's samples.
Most of the rest went on *rounds*: a sync, several thread hand-offs and several socket writes on each of five nodes, a
thousand times a second, however many commits a round held.

## What we tried

| change | before | after | kept |
| --- | --- | --- | --- |
| Zero a log's file ahead, so that a sync overwrites instead of lengthening it. Nine writers of 4.5 KB on ext4, two runs each. | 0.59 to 0.62 ms, 167 to 181 µs of CPU | 0.18 to 0.24 ms, 81 to 98 µs | yes |
| The same with direct I/O. | | 0.20 to 0.26 ms, with a longer tail | no |
| Feed replicas when a probe reads the head, or every 12 ms, instead of after each entry. All six replicas at Lumen's full load, three runs each. | 1.27 to 1.37 cores | 0.80 to 0.88 | yes |
| Space batches 2 ms apart instead of 1. Three voters at 25,000 a second, three runs each. | 1.08 to 1.17 cores, median 1.4 to 1.5 ms, p99 8.9 to 10.0 | 0.87 to 0.94 cores, median 2.0 to 2.1 ms, p99 9.3 to 11.2 | yes |

The longer spacing would halve the rate of a few clients that each wait for their last commit. So it applies only when
transactions arrived while the last batch was in flight, which such clients never cause.

Zeroing ahead did not lower the voters' CPU in the whole cluster (2.9 to 3.6 cores before, 3.4 to 3.6 after).

## The tail was somewhere else

With the first and third changes, the whole cluster on a quiet 32-core machine had commit p99 of 39 and 45 ms, and 1.9 s in a
run that had not drained its warm-up. Reads, which never touch a source, had 35 ms too. The sources' collectors paused for
0.3% of the time and the gateways' for 4%. Alone, a source holds 25,000 a second at a p99 of 5 to 6 ms.

## Failover

An outside check found writers waiting up to 1.7 s for a new primary, whose follower timed it out just after it had won. It
got every unanswered request at once, ran them all in one turn of its loop, and had never run a statement before.

Requests now get 3 ms of a turn, and every voter runs 300 made-up transactions soon after it starts. With the primary killed at
25,000 updates a second, the longest wait went from 452 to 579 ms (five failovers) to 121 to 203 ms (six). We did not time the
two changes apart.

## Still slow

One transaction of 5 million rows loads at 240,000 to 280,000 rows a second on 8 cores, and about 420,000 through `psql` on
32. A profile shows pages being regrown a quarter at a time, and the kernel faulting in the heap that this takes. Faster growth
for a page with no dead rows is the next thing to try.
