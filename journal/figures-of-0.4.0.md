# Figures up to release 0.4.0

These rows stood in the manual until 0.5.0, and were measured on builds up to 0.4.0. Unless a row says otherwise, it is one run of Lumen at full size, with default settings
and no wrong answer, on one virtual machine with 32 AMD EPYC vCPUs and one disk. A *busy* host withheld some of those cores. A figure in bold broke a promise.

## Other loads

| Load | Result | Commit |
| --- | --- | --- |
| `--rate 20000` | 9.1 cores; freshness p99 65 ms | `d112b881` |
| `--rate 120000` | Took 90,000 commits a second, on a busy host. A calm one [once gave 116,000](cost-by-thread.md). | `d908d1d9` |
| With TLS for clients and links | 13.9 cores; p99 97 ms, on a busy host | `f2cd4cad` |
| `--workload chorus` | 8.0 cores; p99 69 ms | `f2cd4cad` |
| `--workers 200` | 13.1 cores; p99 70 ms, worst 117 | `c24cc197` |
| `--sinks 10` | From a commit to the tables, p99 72 ms; subscribers' p99 71 ms | `1c0436c9` |
| The same with `--sinks-kafka`, twice | To the targets, p99 147 and 169 ms; subscribers' p99 140 and 239 ms, the second on a busy host | `1c0436c9` |

## Faults

| Scenario | Result | Commit |
| --- | --- | --- |
| `three-failures` | All views are fresh again after 3.2 s. Those that no fault touches reach 0.5 s. | `270fa685` |
| `slow-disk`; `packet-loss` | 1.1 s; 0.8 s | `1cae6398` |
| `slow-cpu` | 1.5 s | `f0b0cb13` |
| `upgrade` | 0.45 s, and 1.4 s for subscribers that moved. It took 5 minutes, in one run. | shortly before `d665642e` |
| `kill-all` | All views are fresh again after 35 s, on a busy host. A calm one gave 22.6 s at `d112b881`. | `d908d1d9` |

## PostgreSQL sources

| What | Command | Result | Commit |
| --- | --- | --- | --- |
| Half of Lumen | `bench --postgres --scale 0.5` | Freshness p99 124 ms, worst 216, beside other work | `3194ca1` |
| What a saturated primary loses, in three runs | `scripts/postgres-cost` | 6 to 10% of its commits, and up to 3% more with the hold | `af1402c` |
| A first copy of 20 million rows, three times | `testing/bugs/timed/first-copy-is-slow.py` | 10.9 to 11.4 s and 94 to 98 CPU seconds, with the table cached and memory used before. Plain `COPY` took 3.8 s. | `1c0436c9` |
| An `UPDATE` of 3 million rows | `testing/bugs/timed/big-update-puts-a-postgres-source-behind.py` | The source's views fall **4.1 s** behind | `f26c3bd4` |

## Reads, fills and sinks

| What | Command | Result | Commit |
| --- | --- | --- | --- |
| Reads by key from 5 million rows, by 256 clients, twice | `bench/serving.py` | 71,000 and 78,000 a second, at 0.059 CPU ms each. PostgreSQL made 142,000, at 0.092. | `f2cd4cad` |
| Filling TPC-H's 22 queries as views | `bench/tpch.py 1` | 157 CPU seconds, 7.6 times what PostgreSQL takes to run them once; 715 MB of state in memory, and 898 in files | `0604f8da` |
| Ranges, pages and `max` of a view of 5 million rows; one row joined to another view | `bench/serving.py --seconds 3` | 0.8 to 2.9 times PostgreSQL's CPU; 10 times. Both beside other work | `0604f8da` |
| Filling an as-of join of a million rows, three times on a new cluster | `bench/plans.py bands` | 16.6, 7.6 and 1.9 CPU seconds, beside other work | `0604f8da` |
| Lumen, while queries join all its shipments and orders | `bench --scenario heavy-query` | Freshness p99 72 ms, worst 155; a query takes 4 to 5 s | `0604f8da` |
| One heavy view with a hot key, on a worker of 2 and of 16 cores | `bench-scale-out --rows 600000 --workers 1 --cores N` | 57,000 and 408,000 changes a second | `270fa685` |
| The same on 2 and 16 workers of one core | `bench-scale-out --workers N` | About 59,000 and 372,000 | `7f5252fe` |
| A sink's first load of 5 million rows, three times | `testing/bugs/timed/sinks-load-and-take-over-slowly.py` | 11.4 to 12.5 s. `COPY` took 8.8 to 10.0 s into the keyed table, and about 5 s with no index. | `1c0436c9` |
| That sink after its gateway is killed or paused | The same runs | A table is current in 1.9 s, and a topic in 3.1 to 3.7 s | `1c0436c9` |

## Beside Flink SQL

| Command | Result | Recorded in |
| --- | --- | --- |
| `bench/flink/run`, at a tenth of Lumen's rows, three times | Two workers take 45 to 47 µs of CPU for a commit, and Flink at its cheapest 534 to 543. Both shared the machine, and a quieter one once gave 28 and 333. | `270fa685` |
| `bench/flink/run nexmark`, three times | On six queries, Freshet takes 2.4 to 4.8 times as many events for each CPU second as Flink's better right run. | `270fa685` |

## Many machines

These are single runs of `bench --on` with TLS. The machines were virtual, with 3 to 8 cores. Their speeds differ by a factor of two,
and some lost 30 to 50% of their time to other guests. A range goes from the best copy of Lumen to the worst. No recomputed answer was wrong.

| Load | Machines | Freshness p99 | Worst | Commit |
| --- | --- | --- | --- | --- |
| Lumen, on 14.2 cores | 11 | 162 ms | 0.73 s | `ed8b623a` |
| Lumen, while a silent machine's nodes are placed elsewhere, after 30 s | 11 | 304 ms | 0.87 s | `ed8b623a` |
| [1,000 workers](thousand-workers.md) of one core, with 360 heavy views. They formed in 33 s, and 520 held leases. | 99 | **313 to 751 ms** | 1.99 s | `ed8b623a` |
| [A billion rows](billion-rows.md#with-standbys-and-default-settings), in **491 bytes** of memory a row | 60 | **261 to 587 ms** | 0.99 s | `ed8b623a` |
| [Ten times Lumen](ten-times-lumen.md#the-third-run-of-ten-copies) for 5 minutes: **385,000** commits a second, on 143 cores\* | 111 | **331 ms to 7.7 s** | **1.7 to 21 s** | `51d10ea3` |
| The same, while a machine is lost and replaced | 111 | | **1.0 to 30 s** | `51d10ea3` |
| The same, with a zone cut off | 111 | | **2.7 to 13 s**, and **5.4 to 283 s** for its gateways' clients | `51d10ea3` |

\* The clients' machines could not keep up in six of the copies, and reads queued in all ten. The other four had a p99 of 331 to 449 ms, and a worst of 1.7 to 2.7 s.
