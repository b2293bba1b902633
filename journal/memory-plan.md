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
