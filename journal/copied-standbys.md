# A standby starts from a copy

## The problem

Every group was filled twice, which is bound by CPU: 20 s for Lumen with two workers at work, where the target is 10. A worker that was lost or drained cost another fill at full load, and its
groups had no standby meanwhile. At 100 million rows that is minutes.

## The design

A run of one key range that joins a group of over `worker.checkpoint_rows` names another run as its origin. It asks that for a new [checkpoint](standby-or-checkpoints.md), files it as its own,
and goes on from it as after a restart.

| choice | taken | not taken, and why |
| --- | --- | --- |
| Who arranges it | The two workers. The controller places the run at once, so its group isn't settled meanwhile. | The controller could wait for the checkpoint and then place the run. But a group with one ready run counts as settled, and restarts and switches rely on that. |
| When it fails | The same run is filled from its snapshot. An origin lends twice in ten minutes, so state that keeps failing isn't copied for ever. | Counting failures in the controller, which forgets them with its term. |
| How it travels | Through files. The origin stands still only while it writes to the page cache: 34 to 200 ms for 230 to 640 MB. A holder declines at over 128 MB a thread. | Straight from memory, the pause would last as long as the network takes. |
| Which state | After the fill's structures have moved to files: 2.2 GB of pages, and the moving is done once. | At the fill's end it is over 4 GB, and both runs must then move it. |
| Runs of several ranges | They are filled. | All ranges would have to agree on one checkpoint. Not built. |

The origin waits until the stores have the checkpoint's step, since a copy has no fill to give them.

**What it gives up.** A holder and its standby were computed apart from the start, so a takeover compared two independent results. Now a fault in the holder's memory before the copy is in both.
No wrong row has been traced to that, and the comparison was never a guard: a holder's rows were published long before any takeover compared them. It could only find a fault afterwards, and only one that a second fill would not repeat.
Filling twice again would so prevent no wrong answer, and was not tried. Only comparing every step before it is published would, at the pace of the slower run.

## What it gained

Full Lumen on 32 cores, one run each.

| | filled | copied |
| --- | --- | --- |
| All views and standbys, from the first `CREATE` | 20.2 s | 17.6 s, with other gains in the dataflow; 16.2 and 18.0 at `37ac3e8e` |
| The six replacements for a killed worker are ready, at full load, in a cold process | not timed with two at work | 6.9 s |
| The worst freshness meanwhile | | 207 ms |

**The first fill is still far from 10 s.** Of the 17.6, the 600 `CREATE`s take 2.5 and planning in cold workers 1.5 more, on a nearly idle machine. The holders are filled at 14, the moving takes 1.5, and the copies 1.5.
Workers spent 295 CPU-seconds, where the dataflows alone, warm and on one thread, need about 50 for the fill and 20 for the moving. In a profile of another run, a fifth was in code that was still being profiled, whose threads
share its counters, and a third in the kernel's [first touch of memory](workers-at-work.md#the-heap-during-a-fill).

## Wrong guesses

- **That half the work would be half the time.** The second fill had been the cheap one: it ran in warm code, and took the cores that the first left at its barriers.
- **That the compilers were short of threads.** Twelve from the start changed nothing. Methods go back to being profiled whenever a fill reaches a new table or phase.
- **That the first checkpoint came after the moving.** A step that found nothing moving called the state tidy before anything had looked for the next structure, so first checkpoints had up to 1.3 GB.
  With that mended, moving on one thread took so long that `kill-all`, 19 s after the fill, found no checkpoint and took 33 s. While no step waits it now takes every thread.

To try next: writing a hashed index straight to a sorted file, which would save two of the three cache misses of each row that moves; and warming the planner and the operators while a new cluster loads its tables.
