# Deltas through the store's log, or beside it

## The problem

At full load the views change by about 300,000 rows a second, or 11 MB. If deltas go through a shard's log, three voters
sync all of it, and checkpoints write as much again. Yet a delta can always be recomputed from the sources. So the log
could carry only each step's commit record, with the rows copied to the voters' memory beside it.

## What we built

**Through.** A step is one log entry with its rows, or several if it is big.

**Beside** (commit "Try deltas beside the store's log"). The publisher sends each piece to all three voters. When they
hold it, it submits the record, and a voter applies the record from its copy. We built only the path without faults, to
find the most that this design can gain before paying for the rest. Its log is so small that it never took a checkpoint,
which flatters it.

## Figures

`ServingBenchmark`: two shards, 600 views, 2.3 million rows, 300,000 changed rows and 2,400 reads a second, and 12,000
subscribers. Times run from when a step is due until a subscriber has it. The designs alternated, 16 s each after a
warm-up. The 32-core machine was shared, at a load of 17 to 38, so the tails say more about it than about the designs.

| | through | beside |
| --- | --- | --- |
| cores, all six voters | 2.26, 2.32, 1.71 | 1.82, 2.07, 2.01 |
| median, ms | 6.9, 5.6, 5.2 | 10.5, 11.0, 5.8 |
| p99, ms | 25, 21, 20 | 181, 58, 23 |
| one step that rewrites 900,000 rows, s | 3.7, 2.8, 2.6 | 3.3, 6.2, 3.0 |
| on disk after the run, all six, MB | 2,373, 2,301, 2,739 | 4, 5, 4 |

An earlier set of runs, at a load of 34 to 65, had stalls of about a second in both designs. Two of its three runs beside
the log had not finished warming up when their time ran out.

## Why we kept the log

We expected the disk to be the cost, and it isn't. In a profile of a voter, 70% of the Java time goes to applying rows
to hash tables, which both designs do, and about 15% to the log and its messages. The number of syncs and round trips is the same either
way, because there is one for each record. So the gain in CPU is within the noise. The copy adds a round trip, to the
slowest voter rather than the median one, and that is the likeliest reason for its worse tails.

What it does save is disk traffic. Against that, a complete version needs a voter that missed a copy to fetch it or give
up the view, and after a power cut it loses versions that readers have seen, so every view waits for a refill and no
`AFTER` can be resumed. With deltas in the log, a restart of every node brings back every frontier and the recent history.

Look at this again when a shard's deltas approach what its disk can write. Adding shards comes first.
