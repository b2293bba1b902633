# A worker's memory goes where it saves a core for each gigabyte

## The problem

Each of Lumen's two workers had 2.4 GB live. Any structure of up to 8 MB a slice stayed on the heap, and whatever room was left went to copies of the files' pages.

## What each kind of memory buys

Lumen's dataflows at a quarter of the size in 2 slices, which is one worker at full size in 8, on one thread of a busy machine. One run each, side by side. Times are CPU, with the background's after a plus.

| a structure moves at | copies of pages | heap, MB | of which indexes, tables, changes, copies | a commit, µs | the same in a step of 250,000 |
| --- | --- | --- | --- | --- | --- |
| 8 MB | all | 540 | 154, 116, 128, 116 | 28.0 + 0.0 | 13.5 |
| 2 MB | 8 MB a slice | 320 | 53, 77, 85, 72 | 28.8 + 1.2 | 13.2 |
| **2 MB** | **only in big steps** | 247 | 53, 77, 86, 0 | 29.9 + 1.2 | 13.7 |
| 1 MB | 8 MB a slice | 252 | 20, 77, 57, 63 | 29.4 + 2.8 | 14.2 |
| 1 MB | only in big steps | 187 | 20, 77, 56, 0 | 32.8 + 2.6 | 14.7 |

At 40,000 commits a second, the first 290 MB cost a core for each 10 GB, and the next 60 a core for each 1.4 GB. A big step loses nothing as long as it may copy pages.

## The choice

| option | why, or why not |
| --- | --- |
| A default of 2 MB, and no copies | Right for Lumen. But at ten times its rate the same memory saves ten times the cores, and a busy join would be slower for good. |
| Less for standbys than for holders | A standby computes the same steps, and big transactions ahead as well. It would save half as much, and start cold at a takeover. Not built. |
| **Each structure and file counts what it saves, and gets a gigabyte for each core** | `Use`. An index has 1 MB whatever its use, and 8 at most as before; a table has 8 and 32. The runs at full size below still had 2 MB. An index that has left comes back the way that [those set aside](indexes-set-aside.md) do. |

The count is by the clock and not by steps, since a standby that leaps has fewer and bigger ones. It is saved with a checkpoint, or a copy would begin by moving its busy indexes out.

**A fill now sorts its big hashed indexes and tables straight into files.** They used to move afterwards, row by row into a bag that was written and merged. With a limit of 2 MB that took the fill from
19.3 + 2.3 CPU-seconds to 19.3 + 0.4, and what it wrote from 325 MB to 246.

## At full size

A quiet 32-core machine, 25 s each, one run each:

| | workers, MiB proportional | workers' cores | their share of all cores | a step: p50, p99 |
| --- | --- | --- | --- | --- |
| release 0.4.1 | 7,546 | 3.16 | 24% | 8.2, 76 ms |
| by use | 4,498 and 4,536 | 3.45 and 3.21 | 26% | 9.4, 76 and 8.2, 66 ms |

So 3 GB cost about 0.3 cores.

The least for an index or a bag's changes then went from 2 MB to 1. The dataflows above, with a clock that runs as it would at full load, kept 197 MB in place of 243. At ten times the rate the first
setting kept 331 MB by itself, and a commit took 28 µs in place of 33.

## When memory is short

The same dataflows with 9 or 16 MB of room for each slice. One run each, side by side on an overloaded machine, where ample memory took 33 + 1.3 µs.

| | 9 MB: heap, and µs a commit | 16 MB |
| --- | --- | --- |
| the biggest structure moves | 95; 81 + 24 | 139; 55 + 14 |
| a table counts as a quarter of its size | 92; 70 + 22 | |
| structures may have nine tenths of the room, not half | 99; 75 + 22 | |
| both, and an index counts four times | 99; 71 + 18 | 153; 44 + 7 |

**Neither was kept.** They save a sixth to a quarter, but a table that is spared doubles its slots and passes its query's hard limit, as `SpillTest` showed with and without the bigger share. `167bb7056` has the
weights. A table would have to move before it grows, which was not built, and nor was adding to a spilled group without reading it. So a sixth of the old memory still costs three times the CPU.

**A cold disk.** With ample memory, but the files dropped from the page cache three times a second, a commit read 5.7 kB from the device. It took 59 µs of CPU in place of 36, and about twice as long by the clock,
on an overloaded machine whose disk is virtual. One run.
