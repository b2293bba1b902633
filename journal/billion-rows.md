# A billion rows

## The problem

The goal is a billion rows on real machines: 40,000 commits a second at a p99 of 250 ms, in 150 bytes of memory a row. The most that had run was 101 million.
All machines were virtual, with 8 AMD EPYC cores whose speeds differ by a factor of two, and traffic through tunnels. Each figure is of one run.

## On the way

| commit | what | found |
| --- | --- | --- |
| `5468252` | Two copies of 25 million rows, workers on RocksDB | Filled in 380 s on 16 cores, with 55 GB for workers. p99 89 ms, none wrong. |
| `17e2712` | 101 million rows, 21 workers with heaps of 500 MB | Loaded in 237 s. **Four workers ran out of memory** late in the fill: idle cursors kept trees that had been written out. |
| with cursors that let go | The same | Filled in under 10 minutes, with 340 MB live in each. At 4,000 commits a second, most seconds had a p99 of 100 to 200 ms, in 31 GB. |
| The same | Every node killed, a minute into the load | Commits resumed after 11 s. No big group had a checkpoint, and views were still filling when the run was stopped, after 9.5 minutes. No answer was recomputed. |

In those minutes the three machines of the voters, replicas and stores were held to 3.3 to 3.7 GB each, page cache included, by a process that took the rest.
That was a quarter of their 13 to 15 GB of files, which then shrank to 8 to 13. They took 4,000 commits a second while they fed the fill, and no node died.
A second's p99 of commits was 19 ms at the median and 780 at worst, against 12 to 40 before. Workers were not held so: at this size their JVMs alone take over half of what their files do.

## The run

Ten copies of Lumen at ten times its rows, at `9fbfad4` with one fix: 1,012,519,922 rows, 30 sources, 6,000 views, 12,000 subscribers and 260 nodes.
38 machines each had two workers and a share of the sources and of six shards. Ten more, of 5 cores, each had a driver and a gateway.

The first try ended as the views were created. With 30 busy sources, moments had left out thousands of different sets of them, and the log of moments
remembered each. A new leader sorted them all for every view, was held up for 10 s, and was deposed, again and again. The log now forgets an entry
that a later one outdoes. The drivers were started again on the loaded rows, from their seeds. To make up the time the fill ran **without standbys or workers' checkpoints**.

| | measured | goal |
| --- | --- | --- |
| load | 221 to 336 s for each copy, side by side | |
| fill | 8 minutes, on the slowest machines. The others were mostly idle for the last three. | |
| subscribing | 74 to 162 s, while gateways copied views of up to 9 million rows | |
| commits a second, for 45 s | 39,071. One copy reached only 3,063, and its commits queued for 35 s. | 40,000 |
| freshness p50, p99 and worst, by copy | 218 to 263, 369 to 514, and 522 to 768 ms | p99 250: **missed** |
| memory | 233 GiB, or 247 bytes a row: workers 120, voters 49, replicas 27, gateways 21, stores 15 | 150: **missed** |
| page cache, not counted above | 378 GiB | |
| files | 666 GiB: voters 282, replicas 199, workers 144, stores 31, gateways 10 | |
| cores | 84 | |
| answers | 5,234 recomputed, a quarter of the samples. None was wrong, and there was no phantom. | |

The time goes into round trips, and not into the disk.

| stage | p50, ms | p99, ms |
| --- | --- | --- |
| finding a moment over 30 sources, asked for every 80 ms | 66 | 177 |
| gate | 11 | 44 |
| compute | 1.3 | 12.5 |
| exchange, among up to 20 key ranges | 58 | 154 |
| apply | 16 | 58 |

Heaps were set by hand: 260 MB for a voter or a replica, 700 for a store and 1,100 for a worker. The other settings were `placement.range_rows=5000000`,
`worker.range_memory_mb=2000`, `placement.patience_ms=600000` and `source.retention_seconds=2400`. By its defaults placement would give a big group 38 ranges, since
it guesses that all state must fit in memory. At 101 million rows it also began to move a run as soon as the fill had ended.

## Wrong guesses

- *Spilled state will be the limit.* A step computes for 1.3 ms.
- *The simulator has shown that the controller copes with 30 sources.* It has no big loads, and those are what make sources miss moments.

## With standbys and default settings

The first such run took over 530 bytes a row, and its answers could not be recomputed: the driver asked for another copy's log after that had been dropped. It now reads the log each minute.

A trial of 101 million rows showed 175 bytes a row in voters and replicas. Each kept a third of its heap full of whatever rows had come last, though most of its table was on disk. Now the allowance shrinks as maps spill,
down to 128 MB. That trial's four machines ran out of disk in the fill.

One run of 120 s at `ed8b623a`: 1,012,530,572 rows on 48 machines of 6 cores and 24 GB, with 12 gateways.

| | measured | goal |
| --- | --- | --- |
| load and fill | 5.7 and 8 minutes | |
| commits a second | 39,991 | 40,000 |
| freshness p50, p99 and worst, by copy | 108 to 134, **261 to 587**, and 608 to 986 ms | p99 250 |
| peak resident memory | 463 GiB, or **491 bytes a row**: workers 323, voters 50, stores 37, replicas 27, gateways 24 | 150 |
| answers | 540 recomputed. None was wrong, and there was no phantom. | |

Voters and replicas now take 82 bytes a row. Workers take 343, since they fill what room they are given with filters and copies of pages. We left that: with heaps of 1.1 GB and no standbys they took 127 bytes a row,
so smaller caches alone would not reach the goal. At the p99 a moment took 101 ms, the exchange between key ranges 88, and applying 66.
