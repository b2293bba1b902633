# Runs of single parts

These were measured before 0.4.0, with the benchmarks that the [internals](../docs/architecture.md) name.

## A replicated group

One group of three processes on a 32-core AMD EPYC that was running other work, with 20,000 commands of 200 bytes a
second sent open loop by a fourth.

| | |
| --- | --- |
| Longest gap between commits after `kill -9` of the leader, five times | 145 to 185 ms at a load average of 15; 183 to 1,060 ms at 60 to 160 |
| The same after `SIGSTOP`, four times | 382 to 462 ms at a load average of 60 to 160 |
| Commit latency, median and p99, five runs | 1.7 to 3.9 ms, 6 to 38 ms |
| Cores for all three, loaded and idle | 1.0 to 1.6, 0.03 |

## A source

These are the ranges of three runs on one virtual machine with 8 AMD EPYC cores and one disk, shared by all five nodes and
the load. The table has 5 to 6 million rows of about 65 bytes. Updates arrive at 25,000 a second unless the row says otherwise.

| work | takes | updates meanwhile: median | p99 |
| --- | --- | --- | --- |
| none: 0.6 to 0.7 cores for the primary, 0.3 to 0.5 a follower, 0.15 a replica | | 2.2 to 2.4 ms | 4.9 to 5.7 ms |
| 100,000 updates a second, held in one run of the three | | 4 to 430 ms | 25 to 1,330 ms |
| the first load, in one transaction, with no updates | 18 to 21 s | | |
| a million more rows in one transaction | 4.0 to 4.8 s | 5 ms | 43 to 54 ms |
| 40 snapshots at once, each an eighth of the table | 2.6 to 3.1 s | 7 to 13 ms | 84 to 374 ms |
| `UPDATE` of every row, with the updates on another table | 21 to 23 s | 25 to 28 ms | 76 to 196 ms |
| `TRUNCATE`, likewise | 6.5 to 6.7 s | 18 ms | 47 to 58 ms |
| the primary is killed (300,000 rows; the longest wait of any update) | 121 to 203 ms | | |

## The dataflow

The figures below are one thread's CPU time, without the collector's or the network's. Each is from one run, on a 32-core
AMD EPYC machine that had other work to do.

`query/dataflow/benchmark Lumen 1 RANGES` runs all of Lumen's groups at full size, 1,000 commits to a step:

| | 1 range | 4 ranges |
| --- | --- | --- |
| First fill of 600 views over 10 million rows | 51 s | 52 s |
| State | 4.0 GB | 4.2 GB |
| One commit, over all groups | 15 µs | 23 µs |
| Renaming the carrier that has 2 million shipments | 25 ms | 24 ms |
| A step with no changes | 10 µs | 75 µs |

### One change at two sizes

`query/dataflow/benchmark Operator 100000 10000000` times a step with one updated row or one tick, in microseconds: the median of
nine rounds. `query/dataflow/src/test/resources/operators.txt` has the views. Two rows in five share one key, and the window with a
running sum has the whole table as one partition. Between the sizes, trees gain a level or two and leave the cache. Figures
moved by a factor of two between runs on this busy machine.

| | 100,000 rows | 10 million rows |
| --- | --- | --- |
| filter | 3.5 | 1.5 |
| inner join | 4.0 | 2.8 |
| full join | 2.5 | 3.9 |
| semi join | 3.6 | 3.8 |
| anti join | 3.6 | 5.3 |
| `NOT IN` | 3.9 | 5.5 |
| join on `BETWEEN`, a point changes | 5.8 | 7.0 |
| join on `BETWEEN`, an interval changes | 5.0 | 10.1 |
| the same, both sides big | 31.5 | 45.1 |
| the same, with an equality too | 8.0 | 7.8 |
| join on `<` | 3.4 | 2.7 |
| `EXISTS` on `<` | 10.7 | 13.1 |
| `LATERAL` top 3 | 3.8 | 4.8 |
| above the average | 10.0 | 10.9 |
| above its key's average | 5.9 | 8.5 |
| `unnest` | 13.9 | 2.7 |
| `EXCEPT ALL` of ten values | 4.0 | 3.0 |
| `sum` | 2.1 | 1.8 |
| `sum` of floats, with `ROLLUP` | 23.7 | 43.4 |
| `min` and `max` | 2.9 | 2.6 |
| `count(DISTINCT)` | 1.9 | 3.0 |
| `variance` | 2.9 | 5.1 |
| three percentiles of all rows | 4.8 | 9.7 |
| `mode` | 7.5 | 22.0 |
| `array_agg` of 10 | 6.7 | 7.2 |
| top 10 | 2.7 | 4.2 |
| `DISTINCT ON` | 3.3 | 5.0 |
| `rank() <= 3` | 4.2 | 6.7 |
| `lag` | 37.0 | 15.5 |
| moving sum of 4 | 68.9 | 75.0 |
| running sum and rank, at the end of one partition | 8.9 | 12.2 |
| recursion, at a leaf | 2.7 | 2.7 |
| `at < now()`, a row changes | 3.3 | 3.4 |
| `at < now()`, a tick | 2.1 | 1.2 |
| the same, a day later | 4.2 | 1.1 |
| age against a joined limit, a tick | 1.7 | 1.7 |
| age in hours, a tick | 1.7 | 1.2 |
