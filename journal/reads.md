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
