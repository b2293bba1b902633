# Lumen in 20 GB

## The problem

The default plan held 42 to 46 GiB. With `FRESHET_MEMORY_MB=20000`, loading took 100 s and the fill crawled. Every heap was a fixed share of
the memory, whatever its role could do without.

## Where it went

Full size, default plan, one run of 60 s at `29e909c`. MiB, all nodes of a role together; *live* is the heap after a collection.

| role | live | resident | peak | why the difference |
| --- | --- | --- | --- | --- |
| workers | 10,300 | 15,400 | 15,600 | G1's slack |
| source voters | 3,400 | 8,500 | 14,500 | ZGC grows toward `-Xmx` while rows are loaded |
| replicas | 2,300 | 5,000 | 6,600 | G1's slack, and a load's staged rows |
| stores | 1,700 | 4,900 | 5,100 | ZGC again. Half of what is live is history. |
| gateways | 1,000 | 4,200 | 4,200 | ZGC again |
| controllers, capture | 50 | 840 | 840 | An idle JVM takes 120 to 160 |

So a fifth of the memory was the data that sources hold five times, and over half was not data at all.

## Options

| option | result |
| --- | --- |
| The same shares, of 20 GB | Sources got 360 MB and peaked at 500 to 800. Gateways got 600, and workers too little. |
| **Each role's need first, and shares of the rest; `SoftMaxHeapSize` for ZGC** | All but the workers peak at 12.3 to 12.6 GB. The default plan still keeps every table in memory. |
| Also `GCTimeRatio=1` and a young generation of 32 MB for sources, replicas and stores | 0.6 GB less, in one run of another scenario. Not kept. |
| Only the primary keeps its rows in memory, over files that all five keep | It would save the primary about 0.3 cores here, and nothing once a table outgrows memory. A new primary would be cold when it is needed most. Not built. |

One run each of `d940854`, 45 s on a machine of 32 cores that ran nothing else, with one sampled answer in 40 checked and none wrong:

| plan | sum of the roles' peaks | cores | freshness p50, p99, worst | commit p99 | load | fill | vCPU-seconds waited for the host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default | 33.6 GiB | 15.36 | 44, 89, 294 ms | 30 ms | 28 s (18 in another run) | 36 s | 53 |
| 20 GB | 18.0 GiB | 15.44 | 46, 101, 211 ms | 28 ms | 21 s | 53 s | 19 |

## Making spilled tables fast

With 66 MB of each table in memory, the primary of `shipments` first spent 60% of its loop in RocksDB, at 14 microseconds a lookup. We blamed
decompression and the size of the blocks. But no option helped: every one took 16 to 21. RocksDB's writer of sorted files drops them
from the page cache, and its Java binding can't say otherwise, so each block was first read from the disk, on the loop. Reading a new file through once mends that.
CPU microseconds for a lookup among 4 million rows in four files, one run each:

| blocks | cache | index search | as written | read through once |
| --- | --- | --- | --- | --- |
| 4 kB, LZ4 | 24 MB | binary | 21.3 | 10.1 |
| 4 kB, LZ4 | none | binary | 17.0 | 7.4 |
| 4 kB, LZ4 | none | interpolation | 15.6 | 6.5 |
| **2 kB, LZ4** | **none** | **interpolation** | 17.4 | **5.7** |
| 1 kB, LZ4 | none | interpolation | 17.2 | 5.7 |
| 2 kB, plain | none | interpolation | 18.8 | 6.5 |

A load spent 40% of the primary's loop looking for duplicates of its keys. A map now knows the highest key that it has spilled, and new keys are mostly higher.
Loading went from 50 s, on a busy machine, to 19 to 23 s, as in memory. Random keys still ask the filters.

Lumen's rows hardly compress, since they are short and in the order of their hashes. Bytes for each of `shipments`' rows of 70, and microseconds for a lookup:

| **LZ4** | LZ4 with a dictionary | zstd | zstd with a dictionary | the same in 4 kB |
| --- | --- | --- | --- | --- |
| **66, 8.4** | 61, 8.5, and three times the cost to write | 60, 12.4 | 54, 16.8 | 53, 17.4 |

## A gateway's view on disk

It was one bag of rows. Each change read the disk on the mirror's loop, and each read or subscriber scanned it all.

| option | why, or why not |
| --- | --- |
| A tree of rows for each key, in a spilling map, as sources index a column | Every change reads and rewrites a leaf, on the loop. Not built. |
| **Each index's signed changes in memory, merged off the loop into a map ordered by the key's hash** | A change never waits for the disk, and a key's rows are one stretch. Scans need a second copy with no key. |

With 4 MB for storage, a gateway that was cut off for 20 s was current 3.4 s after the cut healed (one run, a twentieth of Lumen). It once took 15 s at `34f28c6`.

## Marking without a break

Concurrent marking took 0.7 cores in a profile of all nodes: workers 0.27, stores 0.23, gateways 0.08, and sources and replicas 0.06 each. G1 starts a cycle when the old generation has 45% of the
heap's *present* size. A heap that is kept near its contents is always over that.

| option | why, or why not |
| --- | --- |
| A higher threshold | The young generation's part of a heap differs tenfold between nodes, so some would still never rest and others never mark. |
| G1's adaptive threshold | It leaves a fill's garbage until the heap is nearly full. |
| **The node starts a cycle when its old generation has grown by 15%, or after thirty times as long as the last took** | `MarkingPace`. A node marked 1 to 5 times in 30 s, and the marking threads of workers, stores and gateways took 0.25 cores, from 0.73 (one run each). |

A cycle that is asked for calls off the mixed collections of the last, so the pace waits for those. It also costs one more pause, of about a quarter of the usual.

Outside workers, survivors are now promoted at once, since they are history or data. That was not measured apart. Cards of 128 bytes did not shorten a gateway's pauses: 25 ms against 19 for its twin.

## Why the default still takes more than 20 GiB

MiB of one node under full load, about a minute after the fill:

| node | how many | after a collection | heap | resident |
| --- | --- | --- | --- | --- |
| `shipments` voter or replica | 5 | 590 to 670 | 800 to 890 | 920 to 1,000 |
| `orders` | 5 | 340 to 430 | 460 to 600 | 590 to 700 |
| `carriers` | 5 | 50 to 70 | 100 to 140 | 200 to 260 |
| store | 6 | 170 to 270 | 320 to 900 | 430 to 520 |
| gateway | 2 | 360 to 380 | 880 to 1,090 | 970 to 1,000 |
| controller, capture | 6 | | | 120 to 160 |

That is 15 GiB before any worker, and the stores' history grows by 2 more. A JVM takes about 115 MiB beside its heap, which is 3.8 GiB for 34. What is left to take is not slack:
it is four of the five copies of each table, and history older than 15 s. Both would have to go to disk while memory is free. The 20 GB plan above does that.
