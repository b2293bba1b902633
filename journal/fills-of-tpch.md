# Filling TPC-H's views

## The problem

At scale 1 the 22 fills took 294 CPU s, a geometric mean of 14.3 times what PostgreSQL takes for one run. The aim was 3. Every view of `lineitem` cost its replica 7.5 to 10 s, or 1.3 µs a row and more, since the table
had spilled. RocksDB's iterator was over half of that: a `pread` and an LZ4 call for each 2 kB block, a heap over several files, and two JNI arrays for each row. The replica then sent every row, of which q6 keeps 2%.

A column of 6 million short values is 25 MB, so a scan of four should take about 0.1 s.

## The scan

| option | why, or why not |
| --- | --- |
| Bigger blocks | Blocks are a fifth of the profile, and [lookups](memory-plan.md#making-spilled-tables-fast) want them small. Not tried. |
| Read RocksDB's files from Java | It would still unpack every column, and rest on a format that isn't ours. Not built. |
| Store tables by column | Every commit looks rows up by key. Not built. |
| **A copy by columns, made by the first scan** | What has spilled never changes until the next spill, so the copy needs no upkeep. Later changes lie over it as they do over the files. |

With the fill's filter tested there too, a later scan takes 0.5 to 2.5 s, sending included. That alone took the mean from 14.3 to 6.0, with the new [order of joins](plans.md), in one run each at a load of 50 to 60. The first scan of each replica
costs more than before (11 s against 8 for q1, on different machines), and a table that spills again loses its copy. So this serves a table that is scanned several times, for standbys, other groups or queries, and does nothing for one that fits in memory.

Asking the layers above for every key was a quarter of the new scan. A stripe now lists their keys into a bit set first.

## The index

A fill hashed 6 million rows of `lineitem`, moved them to a bag after it had ended, and swept that into files, though nothing had searched them. They now wait in a log, and are sorted once. State after the fills fell from about 3,000 to 2,200 MB, together with
two changes of plan below, since no bag keeps a last few megabytes for each slice.

**It gained nothing in the measured fill.** The move used to come after the view was readable, where the benchmark doesn't count it, and the sort comes before. Moving had been 17% of the workers' samples, and sorting is 13 to 18%.

A log of few different rows must stay on the heap. The first test for that hashed every row, which was 7% of the workers' time. It now looks at the rows of a few keys.

## Plans

| change | effect, one run each |
| --- | --- |
| A key's number of values is taken from the table that it comes from, through joins | q3 no longer aggregates early for nothing: 282 to 93 MB |
| A partial aggregate follows the exchange if each slice would have about one row of a key | q13: 88 to 29 MB. It also changes one aggregate of Lumen's, which now shares an exchange. |
| `LIKE` with a sound pattern is known not to fail | q9 and q13 no longer carry the text above their joins |
| A date is compared with a midnight as with its day | The upper bound of several queries' periods reaches the replica |

## Cold code

The same seven fills took workers 74, 39 and 35 CPU s in three rounds. Each new query runs paths that aren't compiled yet on 16 threads, which share the first compiler's counters. On the busy machine some options seemed to gain a quarter. That was
the load, which kept the threads from running together. One run each on 32 idle cores, after a restart:

| options | times PostgreSQL |
| --- | --- |
| none | 6.9 |
| `C1MaxInlineSize=6` | 7.6 |
| the same, with `FreqInlineSize=100 MaxInlineLevel=6 InlineSmallCode=1000` | 6.3 |

None was taken: the last is within the noise of which replica has a copy, and its price for Lumen wasn't measured. We also suspected false sharing between slices. But warm fills on two cores took no less CPU than on 32.

A later profile of all 22 fills had 42% of the workers' samples in the first compiler's code, 38% in the optimiser's, and 12% in compiling. Each new query takes branches that optimised code had left out, and so sends it back.
`PerMethodTrapLimit=1` has the next compilation keep them all. One run each, in turn, at a load of 30 to 50:

| options on every node | CPU s | times PostgreSQL |
| --- | --- | --- |
| none, but with a profiler in the workers | 166 | 7.1 |
| `PerMethodTrapLimit=1` | 145 | 5.8 |
| the same, with the three options for less inlining | 132 | 5.5 |

That is the best lead. It was not taken, since it has run neither on idle cores nor under Lumen. A second is that a tenth of the samples were in the JDK's own code for `VarHandle`s,
whose counters every cold method shares.

## Figures

One run of the parts `alone` and `once` of `bench/tpch.py 1` at `5fe793c7`, on 32 idle cores with 45 GB planned, and with the useless `C1MaxInlineSize=6` on the workers. All answers were right.

| | before, on a busy machine | now | aim |
| --- | --- | --- | --- |
| fills, CPU s | 294 | 150 | |
| ... times PostgreSQL | 14.3 | 7.2 | 3 |
| q21, CPU s | 25 | 10 | |
| state, MB | 2,974 | 2,292 | 750 |
| one order, µs | 11 | 11 | 10 |

As one-off queries, twenty took 0.4 to 4.9 s. q18 and q21 took 17 s each, since their 1.5 million groups spill and rows come in no order.

## What is left

- **Workers take three quarters of the time,** and their warm profile is flat: about 1 µs for a row that is decoded, packed, exchanged, logged and sorted. PostgreSQL reads a few thousand rows by an index for q2, q19 and q20, where a view must store them all.
- **State** was mostly structures at about the size at which they move to files. Indexes have since been [set aside](indexes-set-aside.md).
