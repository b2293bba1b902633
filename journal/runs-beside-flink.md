# Runs beside Flink

These are the results and the terms of both comparisons with Flink SQL.

## Lumen

```sh
bench/flink/run     # about 5 minutes, 32 cores and 64 GB
```

This runs `freshet bench` at a tenth of Lumen's size, where Flink's state fits in memory. Then Flink 2.3.0 gets the same
rows, the first 1.2 million of the same commits and the same 600 views, as fast as it takes them. DuckDB checks the views
of both. `--help` lists the options, and `flink.properties` has Flink's settings.

On a 32-core AMD EPYC. The first two rows are one pair, on the same changes, with a little other work on the machine:

```sh
RATE=80000 bench/flink/run freshet DIR --workers 2
bench/flink/run flink DIR table.exec.mini-batch.enabled=false parallelism.default=1
```

| | commits a second | cores | CPU for a commit | wrong views |
| --- | --- | --- | --- | --- |
| Freshet's workers, standbys included, one key range for each group | 80,000 | 2.2 | 28 µs | 0 |
| Flink SQL at its cheapest: one subtask, no mini-batches | 22,000 | 7.3 | 333 µs | 0 |
| Flink SQL at its fastest, as in `flink.properties`; two earlier runs | 33,000, 33,500 | 15.0, 15.3 | 455, 458 µs | 0 |

**Flink takes 12 times the workers' CPU** at its cheapest. With more workers Freshet splits a busy group into more ranges,
which costs more for each commit.

| | Freshet | Flink |
| --- | --- | --- |
| Counted | The workers: reading from replicas, computing twice, exchange and publishing | The whole process. Its input is already decoded in memory, its sinks add up a checksum, and it takes no checkpoints. |
| Not counted | Sources, stores and gateways. The whole cluster took 13 cores. | What it would take to store and serve the views |
| Rate | Fixed, and not shown to be its highest | Its highest with that setting |
| Freshness | p99 of 101 ms | Not measured |
| Right | At every frontier | At the end |

[The journal](flink.md) has the other settings that we tried.

## Nexmark

```sh
bench/flink/run nexmark     # about 8 minutes, 4 cores and 16 GB
```

This gives the same events to Freshet's dataflow and to Flink 2.3.0 in turn, with four threads or subtasks each. Beam's
generator makes them with its default settings: 8 million for each query, or 96 million for q3, which reads no bids. DuckDB
checks both engines' final rows. The queries are in `bench/flink/src/main/resources/nexmark`.

Two runs, each pinned to four cores of a 32-core AMD EPYC whose other cores were overloaded. The figures are thousands of events
for each second of the process's CPU time:

| | Freshet | Flink's better right run | Ratio |
| --- | --- | --- | --- |
| q3 | 56,316 and 62,941 | 14,330 and 13,516 | 3.9 and 4.7 |
| q4 | 2,034 and 1,636 | 516 and 500 | 3.9 and 3.3 |
| q5 | 1,295 and 1,368 | 448 and 422 | 2.9 and 3.2 |
| q7 | 1,299 and 1,247 | 329 and 255 | 3.9 and 4.9 |
| q9 | 902 and 714 | 218 and 182 | 4.1 and 3.9 |
| q20 | 1,864 and 1,858 | 604 and 476 | 3.1 and 3.9 |

Our target is 3. q5's first run, which missed it, had an earlier spelling of the query, and q5 and q20 have little margin. Flink
runs each query with and without mini-batches. Without them its q9 ended with wrong rows, for a reason that we did not find;
against those runs, which the command's own ratio counts, q9's is 3.1 and 2.7. With half as many events, an earlier build's q3 had
1.6, as most of so short a run goes to the JIT compiler.

| | Freshet | Flink |
| --- | --- | --- |
| Counted | Operators, exchange between four key ranges, summing the output, and the collector | The whole job, and the collector |
| Not counted | Sources, replicas, the network, a standby, stores and gateways | Connectors, the network and checkpoints |
| Input | In memory, encoded, with only the columns that the query reads; about 50,000 rows to a step | In memory, as objects, with the same columns |
| Output | A checksum | The same checksum |
| Tables | May be updated and deleted from, so all state is kept | Declared append-only |
| Windows (q5, q7) | `date_bin` and `GROUP BY`, current at every step. q5 adds up slices of 2 s, as Flink does inside. | `HOP` and `TUMBLE`, given once by watermark and then forgotten |

The first third of the events is not timed. [The journal](nexmark.md) says what was changed to get here.

## Again at `270fa685`

Three runs each on 32 virtual EPYC cores, and side by side for lack of time. Freshet's Lumen had 20 cores, while Nexmark ran on three other sets of four. Then Flink's three runs of Lumen shared
the machine, with 36 GB each. The commands were those of the pair above.

| Lumen | first | second | third |
| --- | --- | --- | --- |
| Freshet's workers at 80,000 commits a second, µs for each | 46.5 | 46.0 | 44.5 |
| their freshness p99, ms | 317 | 621 | 275 |
| Flink at about 10,000 a second, µs for each | 534 | 543 | 537 |
| ratio | 11.5 | 11.8 | 12.1 |

No view was wrong. Both sides took 1.6 times what they had on the quieter machine. We put that down to the sharing, but did not show it: against Flink's earlier 333 µs the ratio would be 7.

| Nexmark, thousands of events for each CPU second | Freshet | Flink's better right run | ratio |
| --- | --- | --- | --- |
| q3 | 36,067, 44,583, 30,865 | 13,487, 13,487, 10,863 | 2.7, 3.3, 2.8 |
| q4 | 1,283, 1,233, 1,404 | 354, 321, 290 | 3.6, 3.8, 4.8 |
| q5 | 880, 944, 991 | 352, 365, 411 | 2.5, 2.6, 2.4 |
| q7 | 1,066, 1,216, 924 | 319, 342, 317 | 3.3, 3.6, 2.9 |
| q9 | 610, 588, 634 | cut off, 211, 203 | 2.8, 3.1 |
| q20 | 1,450, 1,503, 1,454 | cut off, 578, 587 | 2.6, 2.5 |

**Only q4 reached 3 in every run.** A time limit cut off two of Flink's runs without mini-batches. Its other two of q9 were wrong again, and against those the ratio is 2.1 and 2.0.
Most ratios are lower than before. No earlier commit ran beside these, so we don't know whether the dataflow has become slower on this work.
