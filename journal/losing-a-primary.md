# Losing a primary at twice Lumen

## The problem

At 80,000 commits a second, commits stayed slow for 45 to 70 s after a primary was killed, or for good. With voters' tables back on the heap that fell to 3 or 4 s, and the worst commit stayed at 2.5 s.
Every writer should resume within 1 s, and commits' p99 be under 100 ms again within 2 s, also with tables of four times the heap.

## What we had wrong

- **The tables were not on the heap.** At this size `shipments` takes about 1.1 GB there, by arithmetic, and a voter may keep 790 MB. So it spilled whatever the voter wished, and the primary searched RocksDB on its one loop.
- **The worst commit is not the primary's.** It comes at the gateway's kill, and is the 2 s for which the driver must doubt a commit whose connection broke. Other commits then wait 0.6 s at most.
- **The election is not slow.** It takes 10 to 30 ms once a follower has noticed, and 100 when the vote is split.
- **Nor is the collector.** No node's pause in the second after a kill took over 20 ms.

## Where the time goes

A *light* run has Lumen's 80,000 commits a second on 3 million rows, three views, and voters that keep 100 MB of their tables. Its nodes take 6 cores, and these runs had a busy machine. The primary of `shipments`
gets 48,000 commits a second. The phases are from the logs, and from async-profiler on the new primary's loop.

| After the kill, ms | Before | Now | The limit |
| --- | --- | --- | --- |
| No commit is acknowledged | 125 to 240 | 125 to 140 | The kernel's closing of the sockets, and three rounds with a sync each, of about 2 ms |
| ... of which the vote | 10 to 30 | not taken apart | |
| Loading and linking classes, and first runs | About 120, 40 of them in the primary's constructor | not taken apart | None |
| The loop's time in code that is interpreted or still profiled, in the first 600 ms | 40% | 25%, at full size | None |
| The worst commit | 540 to 720 | 235 to 320 | The silence, since the oldest commit goes first |
| The first whole second whose p99 is under 100 ms | The third | The second | |

The slowest commits were those that came during the silence and just after it. They waited behind a backlog that cold code worked off hardly faster than it grew.

At full size, with a heap of 256 MB for 1.1 GB of tables, the new primary's loop ran about half of the time. That is 10 µs a commit:

| | Share of the loop |
| --- | --- |
| Running statements, but for lookups in files | 23% |
| Lookups in files that are still made there | 8% |
| Finding keys ahead, and handing them over | 11% |
| Writing the tables and the entry | 15% |
| Decoding requests, and encoding answers and entries | 12% |
| Sockets, wake-ups, consensus and the rest | 31% |

Other threads spent another 0.52 cores on lookups. On the loop, those would have filled it.

## Reading rows ahead

| Option | |
| --- | --- |
| A bigger share of the heap for tables | It moves the cliff, and each checkpoint then writes the whole table. Not built. |
| The loop and some helpers read a batch side by side | The loop would wait for the slowest helper, and for the disk. Not built. |
| Helpers fill a cache of rows | It must outlast every queue that a request can wait in, or the request must read again. Not built. |
| **A request carries its own reads** | Chosen. Each is of one unchanging state of the files, and is offered to that state's recent reads just before the request runs. So no read can be stale. |

The requests wait in the scheduler, and not in their session. A renewal of the lease overtakes whatever a session holds, so a commit that waited there could have run after it was taken back.
`EarlyReadsTest` shows that with the line removed that forgets them.

**By itself it gains little in a light run:** the loop went from 54% to 48% busy, and the worst commit was 545 and 660 ms, against 535 and 720. Only a fifth of that loop's time was in RocksDB, since most of so few rows were in the buffer.
Its gain is the table above. In the simulator, 3,000 commits made 2,934 lookups on the loop, and now make under 300.

## Rehearsing

Every voter already ran 300 made-up transactions, but through the evaluator alone, and too few for the second compiler.

| Option | |
| --- | --- |
| More compiler threads | They were busy for 0.8 of the first second, of three. The time went before anything was due to be compiled. |
| The primary sends followers a sample of its requests | The best profiles. But it is a new message, and a statement that ends one voter would end all three. Not built. |
| Followers make up statements from the changes that they apply | Real definitions have fences and staged rows, which made-up commits might trip over, on every follower at once. Not built. |
| **A whole primary, with a group that commits at once, on a table of its own** | Chosen. It is the same in every cluster, so one test covers it. |

It took the worst commit of a light run from 545 and 660 ms to 235 and 320. It costs a follower about 1.5 CPU-seconds of compiling, once its source passes 4,000 commits a second.
It is repeated every 15 minutes, since the JVM may drop code that is long unused. We did not see that happen.

## At full size

On a machine of its own, `958b77a76` (tables on the heap if they fit) in turn with `20ca100f9`. No answer was wrong.

| Commit p99 in the five seconds after the kill, ms | Before | After |
| --- | --- | --- |
| First pair, on a host that withheld much time | 2,433 and more throughout | 185, 304, 28, 27, 77 |
| Second | 250, 625, 432, 31, 29 | 273, 44, 168, 173, 60 |
| Third | 304, 554, 434, 43, 37 | 346, 296, 152, 89, 29 |

Only the second and third runs before were valid. In the last two after, the driver itself was 70 to 160 ms late in the third and fourth seconds, and we don't know why.
The first after had a stall of 4 s at another time, and its logs were not kept.

Later, 0.5.0 in turn with `a5d9f936f`, on such a machine. No answer was wrong. **All six runs were void**, with the driver 91 to 300 ms late at p99 for 0.5.0, and 19 to 48 ms now. In four of them the cores waited over 120 s for the host.

| | 0.5.0 | Now |
| --- | --- | --- |
| Worst commit in the 7 s after the primary's kill, ms | 2,248, 2,533 and 940. The first two were still rising | 330, 295, 353 |
| Seconds of about 120 whose commit p99 was over 250 ms | 83, 100, 21 | 4, 7, 7 |
| Commit p99 of the whole run, ms | 17,851, 10,737, 810 | 184, 228, 344 |
| Worst commit whose connection never broke, ms | not measured | 651, 669, 1,632 |
| Freshness p99, ms | 742, 380, 164 | 271, 271, 331 |
| Cores | 17.0, 17.1, 16.8 | 17.4, 17.1, 17.2 |
| Proportional memory, GB | 20.4, 20.6, 20.2 | 26.9, 25.9, 26.3 |

From the second that had the kill, the seconds' p99s were 285, 105, 30 and 23; 256, 49, 36 and 34; and 255, 35, 123 and 74. So the third run missed 100 ms in its third second, in which the driver was 115 ms late.
Its commit of 1.6 s is in none of the run's whole seconds, whose worst took 766 ms, and was not traced. The memory is of all changes since 0.5.0, of which the tables explain 2.5 GB.

**With four times the heap** (`--set java_options.source=-Xmx256m`), one valid run on a quiet machine killed only the primary and then a gateway. The worst commit after the primary's kill took 273 ms.
The seconds' p99s were 249, 61, 62, 147 and 58. The files were in the page cache, so a disk that must really be read was not tried.

## Restarts, resizes and five voters

Full Lumen on a quiet machine, one run each. The driver was late in the worst seconds, so these are rough. Commits whose connection broke are left out, but not from 0.5.0's figures.

| Worst commit, ms | 0.5.0 | Now | Why |
| --- | --- | --- | --- |
| Rolling restart, up to its last gateway's return | 2,300 | 280 | In 0.5.0 the p99 was over 1.2 s for 3 s at the handover of `shipments`, whose heir had its tables in files. This run had no rehearsal yet. |
| Resize | 4,600 | 740, and otherwise 285 | The 740 was a flush of the whole disk. See below. 0.5.0's was not traced. |
| Growing to five voters | 1,500 to 5,400 | 1,315, before the next change | Fourteen JVMs started at once, and took the cores for 3 s. The groups' elections took 50 ms each. |
| Each group loses its leader and another voter | 800 | 160, and 425 as all return | |

So `apply` now starts the nodes of one machine three at a time, as a rolling restart does. In one run after that, the worst commit took **1,061 ms, which still misses**.
That run was void, with the driver 522 ms late at p99, and 16 of its 63 seconds had a p99 over 250 ms. The first seven seconds of the growth had at most 642 ms, and the loss of two voters 320. So the change spreads the wait, and its gain is not proved.

## What stands in the way

**One disk for all.** Whenever something flushed the machine's dirty pages, every log's sync waited: 0.25 s behind 1 GB, 0.7 s behind 3 GB. Once syncs took 0.3 to 1 s for 20 s, and commits waited 17 s.
Other programs ran on that machine, and we did not find who asked for the flushes. Most of the dirty pages seem to be the driver's own history, which is 1.4 GB at Lumen's size and never synced.
A stall with no fault that shows in every node's log as slow syncs is of this kind.

**Not done.** A follower notices a closed link only at its next beat, 25 ms later on average. Clients that have waited half a second are still probed 20 times a second, but no failover now keeps them so long.
