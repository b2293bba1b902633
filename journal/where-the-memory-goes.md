# Where the memory goes

Lumen's 10 million rows encode to 0.48 GiB, and the cluster took 23 to 25 GB resident. The target is 11 GiB, with shared pages counted once.

## The measure

`bench` summed resident sizes, which count the JDK's and the class archive's pages once for each of 35 JVMs, and which fall when data only moves into the page cache.
It now also gives Linux's proportional size, and how much of the nodes' files is cached, by `mincore`. Both are read from outside, so `--from-release` measures an old release in the same way.

## The account

Full Lumen at `e6e64b29e`, with default settings on 128 GB, 25 s into the measured time. One run, on a busy machine, with no archive of classes. *Heap* is its resident part, and *live* what a full collection left. MiB:

| nodes | proportional | heap | live | what is live |
| --- | --- | --- | --- | --- |
| 2 workers at work | 7,490 | 6,990 | 4,800 | Each has a holder or a standby of every group: hashed indexes and groups, and copies of its files' pages |
| 9 voters | 5,820 | 5,010 | 2,980 | Three copies of the tables, at 1.6 times their rows' bytes, and 10 s of log |
| 6 replicas | 3,540 | 3,020 | 1,860 | Two more |
| 6 stores | 2,080 | 1,590 | 660 | Views three times, and the latest history |
| 2 gateways | 1,810 | 1,390 | 480 | Views twice, and 16,000 sessions |
| 3 controllers, 3 capture nodes, 4 workers that stand by | 1,140 | 570 | 140 | Classes' tables and the catalog |
| all | 21,870 | 18,570 | 10,920 | |

So half is live, 35% is garbage and free heap, and 15% lies outside the heaps, at 55 to 95 MiB for a node that isn't a gateway or a worker.
Of what is live, four copies of the tables that nothing searches are 3,700, and workers' state 4,800.

## A question for a whole machine

What do tables in files, smaller structures in workers and smaller heaps each save at full size and load, and what does each cost in cores, in the p99, in the fill and in a restart?

## The answer

Full Lumen on 32 cores, planned for 120 to 128 GB, for 25 to 30 s. One run each, and the last on another machine. MiB proportional:

| | 0.4.1 | [state by use](memory-by-use.md) | and [tables in files](tables-in-files.md) | and [small heaps](small-heaps.md), with 1 MB for an idle index (shortly before `167bb7056`) |
| --- | --- | --- | --- | --- |
| workers | 7,546 | 4,498 | 4,536 | 3,570 |
| voters | 5,832 | 6,062 | 3,810 | 3,331 |
| replicas | 4,073 | 3,778 | 1,779 | 1,345 |
| stores | 1,929 | 1,937 | 1,890 | 1,792 |
| gateways | 1,676 | 1,647 | 1,666 | 1,544 |
| controllers and capture | 576 | 588 | 594 | 540 |
| **all** | **21,632** | 18,510 | 14,275 | **12,122** |
| resident | 24,446 | 21,464 | 17,326 | 14,693 |
| page cache, logs included | 11,441 | 10,848 | 11,651 | 11,991 |
| cores | 13.2 | 13.0 | 12.6 | 13.0 |
| freshness p99, ms | 94 | 80 | 72 | 73 |
| fill, s | 20.1 | 15.9 | 16.1 | 14.1 |
| the cores' wait for the host, s | 81 | 18 | 4 | 37 |

**That is 11.8 GiB, and the target is missed by 0.8.** The release's host was the busiest, so its cores, p99 and fill flatter the others. By role, the changes cost about one core in all.

What is left to take is the primaries' tables, about 1 GB, which would put a read of a file on the loop that limits commits. Beside that, 35 JVMs have about 3 GB outside their heaps.
A hundred million rows in 32 GiB were not run.
