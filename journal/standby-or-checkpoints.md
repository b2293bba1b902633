# A standby for every group, or checkpoints of worker state

## The problem

A lost worker may cost subscribers 2 s. Refilling a group from the sources takes far longer, so its state must exist
somewhere else: live in a standby, which doubles the workers' CPU and memory, or in a file.

## What we built

"Checkpoint and restore a range's state" writes a range's pages, hash slots and trees to a file as they lie in memory,
and loads them into a new range. The restored copy's output was checked to be identical to the original's. Shipping the
file to another machine, and the controller's part, were not built, because the dataflow's part alone decided it.

Lumen at scale 0.2, one range, three runs, on an 8-core virtual machine. The write includes a sync; the restore reads
from the page cache, which flatters it. The replay includes slicing the input, which a replica would do.

| group | state | refill | write | restore | replay of 10 s at 40,000 commits a second |
| --- | --- | --- | --- | --- | --- |
| shipments | 186 MB | 4.8 to 5.9 s | 0.30 to 0.39 s | 0.06 to 0.51 s | 3.9 to 4.0 s |
| orders, shipments | 250 MB | 2.4 to 3.3 s | 0.37 to 0.58 s | 0.06 to 0.32 s | 1.0 to 1.6 s |
| carriers, shipments | 133 MB | 1.5 to 2.5 s | 0.11 to 0.12 s | 0.04 to 0.08 s | 2.4 to 2.8 s |

## What that means at full size

This is arithmetic, not measurement. At full size in four ranges, a range is about as big as a row of the table, and has
a quarter of its replay. A restore is much faster than a refill, as we had guessed. The replay is what we had underrated:
with a checkpoint every 10 s, detection, restore and replay add up to about 2 s, with nothing to spare for a file that
comes over the network. That rate already writes 380 MB a second. It also stops each range for 0.4 s in every 10, which
alone breaks a p99 of 200 ms, unless pages are copied on write.

Writing only changed pages would not help: changes land all over the hash tables, and 400,000 commits touch nearly all
15,000 pages of 256 KB.

## The choice

Standbys. The other design is a partial prototype, so this compares a whole with a part. At full load a standby took over
from a stopped worker with a worst freshness of 0.8 s. Checkpoints would be the better
way to restart a whole cluster with a billion rows, where minutes count rather than seconds.

## Checkpoints beside the standbys

They were then built for that case: a [standby saves](../docs/internals/controller.md#checkpoints), so no reader feels the pause,
and a group that has lost every run goes on from the files on its own workers. Nothing is shipped, and nothing is synced.

One run of `kill-all` at full size, on one 32-core machine:

| | |
| --- | --- |
| a range's state | 19 to 425 MB |
| its pause to save | 16 to 307 ms |
| on disk after two minutes, all workers | 7.8 GB |
| age of the groups' checkpoints at the kill | 6 s to 2 min |
| filling all 600 views and their standbys | 21 s |
| from the restart until the sources took commits | 15 s |

The run was cut off before the views were fresh, so it gives no recovery time, and no run without checkpoints was set beside it.
It did show a wrong guess. We paced checkpoints by the processor time that a run has used, as a measure of its replay. But a standby
leaps over steps and uses little, so two groups went two minutes and three million commits without one, all of which the replicas
would have to read again. Against a fill of 21 s that gains little, and it writes gigabytes to the disk that the voters sync.

So only groups of over 20 million rows take checkpoints by default. A fill of 101 million rows took 585 s, which is where they should pay.
The threshold is a judgement between those two points. With it at 0, `kill-all` at scales of 0.05 to 0.08 went on from checkpoints
with every sampled answer right, also without standbys and with little memory.
