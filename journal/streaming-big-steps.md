# Streaming a big step

## The problem

A `COPY` of a million shipments at full load left views 9.3 s behind at `24e90e26`, where 2 s are promised. A trace showed four causes beside the width of runs: every run read its own copy
of the transaction after the commit ([pushed input](pushed-input.md)); standbys computed it alongside the holders ([waiting standbys](waiting-standbys.md)); and gathering, the shard and the mirror
each began when the one before had finished. That tail was 1.5 s on an idle cluster and 3.9 s under load. One view, `routing_board`, has 981,000 of the 1.26 million rows of output.

## What was built

Slices give their output after each pass. The publisher sends it on unsummed, the shard stages it, and the leader passes it to the mirrors. A mirror only collects the parts.

**Who adds the parts up.** Early output has rows that later passes take back, and a subscriber must see none of them.

| place | why, or why not |
| --- | --- |
| the publisher | It would have to wait for the last pass, which is the old design. |
| the shard | It did so for spooled steps, in a second map on every voter. That doubles the slowest stage, and the sum exists only at the end, so nothing could go ahead to the mirrors. |
| each topic | Cheapest where subscribers filter. But a filter could fail on a row that no moment has, and unfiltered topics would each add up a million rows. |
| the mirror, once | Built. It compares hashes in eight slices, and adds up only the rows whose hashes met. Delivery didn't change. |

Only the last was built and timed.

**The old version meanwhile.** Putting parts straight into the indexes would block reads for the whole step, and a draft of every index would need merging later. So the mirror indexes after
it has delivered: subscribers don't wait for that, and reads of the one view do.

## Figures

Lumen at full size on a quiet 32-core virtual machine, with trace lines added to the work that became `45c91db4`. Each line is one run. Times are seconds after the acknowledgement.

| | input begins | slowest group computed | stored | at subscribers' queues | worst freshness |
| --- | --- | --- | --- | --- | --- |
| `COPY`, the cluster's first big step | 0.06 | 5.66 | 5.68 | 5.9, 6.3 | 7.3 |
| `UPDATE` | 0.03 | 3.13 | 3.75 | 4.4, 4.5 | 4.5 |
| `DELETE` | 0.02 | 3.65 | 3.71 | 4.0, 4.2 | 4.6 |
| `UPDATE`, with G1 on stores and gateways | 0.06 | 2.44 | 2.50 | 2.9, 3.0 | 3.0 |
| `DELETE`, likewise | 0.05 | 3.69 | 3.74 | 3.9, 4.1 | 4.2 |

96% of `routing_board`'s rows leave before the last pass begins. The store finishes 0.03 to 0.3 s after the worker in most runs, and the mirrors 0.13 to 0.5 s after that. So the tail fell from
3.9 s to about 0.4, and **what is left is computing**.

At `30f8e0eb`, with 16 slices and the changes below, one cluster took the three in turn:

| | slowest group computed | stored | at subscribers' queues | worst freshness | target |
| --- | --- | --- | --- | --- | --- |
| `COPY` | 3.30 | 3.32 | 3.6, 3.8 | 3.8 | 2 |
| `UPDATE` | 2.31 | 2.25 (the biggest view) | 2.8, 2.9 | 2.9 | 3 |
| `DELETE` | 3.22 | 3.26 | 3.4, 3.4 | 3.6 | 2 |

The `COPY`'s 3.8 is the run's worst, and the others are read from its timeline of seconds, which gave 3.6 for the `COPY`.

## The limit, and wrong guesses

The estimate was 18 CPU-seconds on 13 spare cores, or 1.4 s. In the cluster the holders took 25 to 30 CPU-seconds, and the steady load left about 12 cores. So the limit on this machine is about 2.2 s
until the dataflow or the steady load gets cheaper. Yet the workers used only 7 to 9 cores during the step, while 5 to 7 were idle. One cluster then repeated the `COPY` and the `DELETE`, with one change at a time:

| change | slowest group's computing, `DELETE` |
| --- | --- |
| none: 8 slices, passes of 2 MB, threads at niceness 7 (an earlier cluster) | 3.6 s |
| Guess: niced threads hold up each stage's barrier. No niceness. | 3.4 |
| Guess: there are too many barriers. Passes of 8 MB. | 3.4 |
| both | 3.4 |
| 16 slices, no niceness, passes of 8 MB | 2.3 |

All but the first have the merging put off, as below. Both guesses were wrong: only width helped, and the later run with 16 slices (3.2 s) did not repeat that. It differs in having niceness and passes of 4 MB, so those may matter at this width. Bigger passes just lengthened the last one, in which aggregates are flushed. For the group over `shipments` alone
that pass takes 0.6 to 1.8 s.

- **Merging at the sources** took 5 cores in the same seconds (voters 5.1 and replicas 3.4, against 2.7 and 1.1 when it was put off). It now starts 4 s after the seal.
- **A cluster's first big step is the slowest**: 5.1 s of computing, against 3.2 for the second `COPY`. In one run the workers spent 2.4 cores in the kernel then, and 0.9 in the compiler.
- **A stored record lost a field.** A staged step's mark no longer needed the number of pieces, and the codec was thought to skip any field that a reader doesn't know. It skips only nullable ones, so a
  checkpoint that the last release took in the middle of a step could not be read. A test of an upgrade under load found that before any release.
- **The shard still applies pieces on one thread.** Hash slices there would need a new checkpoint format. It mostly keeps up with the workers, so that was left. It will matter once computing takes under a second.

[The next entry](free-passes.md) goes on from here.
