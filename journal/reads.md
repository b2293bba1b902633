# Reads that cost what their answers need

## The problem

At `24e90e26` a view of 5 million rows lost its ordered indexes when it spilled, so a range of 100 rows took 3.1 CPU seconds. `IN`, `min`, `max`, paging by a row
comparison and a join of one row all scanned. Over the 14 reads of `bench/serving.py` a gateway took 220 times PostgreSQL's CPU. One row of a followed table took 9 s, and six of
TPC-H's queries ran out of memory. Three places chose a path, each by its own rules, and `EXPLAIN` used a fourth that knew nothing of what had been built.

## Where the rows go

| option | why, or why not |
| --- | --- |
| An ordered copy of the view in RocksDB for each index | The least work, but a whole copy each. Not built. |
| Keys in RocksDB that lead to rows in RocksDB | A get takes 5 µs ([storage](storage.md)), so a page at offset 1,000 would take 5 ms against PostgreSQL's 1 to 2, and a scan 0.3 to 0.5 µs a row. Not built. |
| Row numbers in a heap file, as PostgreSQL has | A retraction names a row by its bytes, so each would wait for a lookup. Not built. |
| **Runs that never change, on the heap or mapped** | A change is only appended. One mechanism replaced buckets, leaves, the disk index and volumes. |

An index entry names its row by 32 bits of its hash, and not by its offset. So merging indexes needs no table from old offsets to new ones, and takes constant memory. An entry has no count: two rows
may share one, and their counts would cancel. It is dropped only if several inputs have it and the merged run has no such row.

Mapped files have no checksums of their own, which RocksDB had given us. Each block of about four rows has a CRC, which is 5% of a scan. The first version unlinked its files once they were mapped. That hid them from `du`, and from the
test that damages them.

## What we had wrong

- **That sorting in bulk would be cheaper than the buckets' cache misses.** Changes were sorted at a quarter of a view's size, or at 4 KB when a read came, and under Lumen that took the gateways from 0.11
  to 0.39 cores. Now they gather up to the view's size or 192 KB, and a read by key finds its own among them in an array of hashes.
- **That a reader of one extreme needs no ties.** An index keeps 120 bytes of a key, so `max(id) WHERE name = <130 bytes>` stopped at the first of entries that were in no order. `AccessPathsTest` found it in its first run.
- **That one guess would do for the columns that an index lacks.** For `region = ? AND status = ? ORDER BY eta LIMIT 20` the indexes on `(eta)` and `(region, eta)` tied, and the first was taken: 7.4 CPU ms. The guess now multiplies for each column.
- **That an answer which is computed as it is read holds no memory.** It holds its runs, which merges have replaced meanwhile. A filtered answer over big runs on the heap is collected and counted, as before.

## The same errors as a scan

A scan raises the error of any row, and an index that stops at a `LIMIT` would miss some. We could have made the scan ignore errors beyond the limit, but PostgreSQL's scan raises them. So a read stops early only if its
condition can't fail. `NULL AND error` was an error, and an index leaves out the NULL. Such a row is now rejected on every path, as it is in a view.

## One-off queries

They still use the views' operators, so there is one meaning of SQL. Inputs are fed smallest first. When one ends, what depends on it alone is flushed and freed, and a join stops storing its other side. An aggregate whose input
only grows keeps two values for `min` and `max`. The rest spills as on a worker, and so does the sort.

A lookup join is not an operator. Inputs are opened one after another, and a short one's values become an `IN` list for those that it is joined to. That serves views and replicas alike. A condition with a parameter is
dropped from the plan once the scan has it, so the operators are compiled once for a prepared statement, and run on the loop if the input is small.

A long scan of a built-in table goes to a replica. The first version sent it there whatever the replicas' state, so it waited out their lag where the primary would have answered. It now first asks a replica for no rows at the head, and
stays at the primary if that takes over 300 ms. The first limit on spilling state was too near its room: a table that is flushing into the next can't move, so 400,000 rows under `NOT EXISTS` gave `54000`.

## Figures

One run at `9d5a9265` on 32 cores, with 45 GB planned. A TPC-H cluster and a PostgreSQL source ran beside it, which doubled or tripled PostgreSQL's own times, so only the ratios say much. `bench/serving.py --seconds 3`, 5 million rows, 4 clients, CPU ms for a read:

| read | Freshet | PostgreSQL | ratio |
| --- | --- | --- | --- |
| one row by key, while the indexes were being built and the code compiled | 1.71 | 0.11 | 16 |
| ten by key; two by `IN` | 0.37; 0.38 | 0.12; 0.12 | 3.2; 3.3 |
| a range of 100 | 0.65 | 0.43 | 1.5 |
| first page; filtered; next; next by a row comparison | 0.62; 0.44; 0.33; 0.38 | 0.15; 0.21; 0.21; 0.23 | 4.2; 2.1; 1.6; 1.6 |
| a page at offset 1,000 | 1.02 | 1.17 | 0.9 |
| one row joined to another view | 1.35 | 0.11 | 13 |
| `max` | 0.22 | 0.08 | 2.7 |
| the sum of a region; groups of all | 52; 719 | 77; 987 | 0.7; 0.7 |
| `count(*)` | 0.18 | 898 | 0.0002 |

The geometric mean is 1.2, and 2.4 without `count(*)`, which is now a stored total. An earlier run at a load of 100 had 0.20 to 0.21 ms for the reads by key. From 256 clients a point read took 0.09 ms, at 40,000 and 52,000 a second, and in that earlier
run 0.09 and 0.07 ms, at 36,000 and 58,000.

TPC-H's queries 1 to 17 at scale 1 answered rightly as plain `SELECT`s, in 0.7 to 11 s and at 2.4 to 23 times PostgreSQL's CPU. The run was cut off before the last five. Every query of `lineitem` took 6 s or more, which we take to be one thread of a replica reading 6 million spilled rows.

One row of a followed table of 20 million took 265 ms. The cluster was still busy after the copy, at over a core, which hid the read's own CPU time: 93 ms a read is all of it divided by the reads. We did not find where the time goes. A filter on that table took 24 s.

## Later runs

One run each at `0604f8da`, on 32 otherwise idle cores.

`bench --scenario heavy-query` at full size answered five joins of all shipments and orders, in 3.8 to 5.0 s each. Freshness was 72 ms at p99 and 155 at worst, at 40,000 commits a second, with no wrong answer.

`bench/serving.py --seconds 3` and `bench/plans.py` ran side by side, and the first was cut off before `count(*)` and the groups of all. Ten of its twelve reads took 0.7 to 2.9 times PostgreSQL's CPU. The first, by key, took 8.6 times
while the indexes were being built, and the join of one row 10.3 times, or 1.08 ms. The geometric mean of the twelve is 2.2.

That join waits 5.9 ms for its moment, so four clients make only 680 a second, and its code is still being compiled when the run ends. On a busy machine, compiling was 62% of the gateway's samples and the join's operators 5%. So a
special path for small joins would gain little, and was not built. Reading both views at their latest common moment would spare the wait, but a join would then no longer see its session's writes.

Each read of a replica used to open a connection of its own. A gateway now keeps the link for the next. One followed row of 20 million took 5.7 to 8.7 ms in four samples, where `5fe793c7` had 15. Its CPU time above idle
was 2.4, 7.5, 3.0 and 6.4 ms, against an aim of 5. The cluster was still busy after its copy, and the link's own gain was not measured.

## What is left

- **A read by key from few clients** wakes a thread four times: the client's loop and the mirror's, before and after the store's confirmation. System calls were over a third of the samples of `max`. Each client loop could ask the leader for the view's version itself, and
  read a published list of runs if that is new enough. That halves the wake-ups, and takes reads off the mirror's one thread, which at 0.012 ms a read stops near 80,000 a second. It is not built.
- **A join of views** takes a fresh moment from the controller, as the manual promises. That is most of its 5.6 ms.
- **A replica scans on one thread** for a query. [By columns](fills-of-tpch.md) that is under a second for 6 million rows.
- **A partitioned table's key** starts with its partition's number, and a replica has no list of those. It samples 512 keys, and scans if a row is under none of theirs. A list from capture would have to hold at the read's position.
