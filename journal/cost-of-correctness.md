# What the fixes since 0.4.0 cost

`./freshet bench --seconds 30 --check-every 20` at full size, on a virtual machine with 32 cores that ran nothing else. The two commits took turns. No run had a wrong answer.

| commit | seconds that the cores waited for the host | freshness p99 of the probes, ms | worst, ms | commit p99, ms | cores |
| --- | --- | --- | --- | --- | --- |
| `c3e0c946` (0.4.0) | 1,097 | 292 | 633 | 261 | 13.0 |
| `2b8b3134` | 348 | 104 | 271 | 47 | 13.0 |
| `c3e0c946` | 250 | 70 | 203 | 25 | 10.6 |
| `2b8b3134` | 1 | 68 | 126 | 23 | 10.6 |
| `c3e0c946` | 1 | 69 | 206 | 22 | 10.2 |
| `2b8b3134` | 1 | 70 | 157 | 24 | 10.6 |
| `c3e0c946`, on another machine | 38 | 76 | 135 | 28 | 12.3 |
| `52cb2dfd` | 2 | 69 | 117 | 23 | 11.4 |
| `c3e0c946` | 10 | 77 | 178 | 25 | 12.7 |
| `52cb2dfd` | 20 | 87 | 146 | 35 | 12.9 |
| `c3e0c946` | 6 | 74 | 170 | 26 | 11.9 |
| `52cb2dfd` | 2 | 72 | 162 | 24 | 11.8 |
| `c3e0c946`, later | 68 | 94 | 285 | 34 | 12.6 |
| `2f270e84` | 41 | 88 | 179 | 32 | 12.6 |
| `c3e0c946` | 12 | 74 | 122 | 32 | 12.2 |
| `2f270e84` | 87 | 97 | 183 | 42 | 13.4 |
| `c3e0c946` | 117 | 327 | 898 | 818 | 13.6 |
| `2f270e84` | 22 | 889 | 1,669 | 2,282 | 20.7 |
| `c3e0c946`, later again | 4 | 81 | 175 | 25 | 11.1 |
| `4be39b5a` | 2 | 77 | 122 | 28 | 11.3 |
| `c3e0c946` | 2 | 68 | 131 | 23 | 10.8 |
| `4be39b5a` | 90 | 94 | 183 | 32 | 12.9 |
| `c3e0c946` | 4 | 83 | 185 | 39 | 11.4 |
| `4be39b5a` | 89 | 108 | 229 | 77 | 12.8 |
| `c3e0c946`, a fifth time | 14 | 72 | 168 | 24 | 11.9 |
| `90d2f1a5` | 18 | 80 | 172 | 30 | 12.7 |
| `c3e0c946` | 13 | 73 | 121 | 23 | 12.2 |
| `90d2f1a5` | 2 | 95 | 178 | 44 | 11.7 |
| `c3e0c946` | 4 | 72 | 148 | 26 | 11.5 |
| `90d2f1a5` | 18 | 73 | 154 | 27 | 12.1 |
| `c3e0c946`, a sixth time | 32 | 72 | 152 | 25 | 11.1 |
| `f3279235` | 19 | 72 | 183 | 24 | 11.7 |
| `c3e0c946` | 199 | 124 | 310 | 53 | 13.1 |
| `f3279235` | 4 | 70 | 124 | 22 | 11.3 |
| `c3e0c946` | 6 | 72 | 120 | 25 | 11.4 |
| `f3279235` | 1 | 70 | 124 | 24 | 11.1 |

The host's other tenants matter more than the commit. The steady load has no DDL, sinks or PostgreSQL sources, which is where most fixes are. Their own pages say what they cost.

In the last 24 rows the p99 is that of all subscribers. The last run of `2f270e84` is unexplained. It took 275 s in all where the others took 110 to 136, its load and fill were slow too, and leases moved. A slow host would fit, but the wait for cores doesn't show one.

## Faults and big transactions

The same command with `--scenario`, once each. No run had a wrong answer or a phantom.

| scenario | commit | seconds that the cores waited for the host | worst freshness, s | all fresh again after, s | commit p99, ms |
| --- | --- | --- | --- | --- | --- |
| `three-failures` | `c3e0c946` | 1,571 | 32.5 | 3.8 | 910 |
| | `0629393c` | 319 | 34.1 | 6.9 | 249 |
| `bulk-update` | `c3e0c946` | 244 | 4.3 | 1.0 | 2,785 |
| | `0629393c` | 9 | 2.7 | 0 | 53 |
| `bulk-delete` | `c3e0c946` | 46 | 2.8 | 0 | 55 |
| | `0629393c` | 1 | 2.3 | 0 | 51 |

One run on a busy host doesn't tell whether the slower recovery is the commit's.

## 0.5.0 beside 0.4.1

Three turns each of `4875dea1` and `1f468dc9` gave [the same figures](../docs/figures.md#steady-load), within their spread. Only the median commit may be dearer: 10.6 to 11.3 ms, against 10.5 to 10.6.
The first run of 0.4.1 had the busiest host. Not timed: a sink's trigger, PostgreSQL's path through the new interface for sources, and the longer frontiers after a whole restart.

The steady figures of 0.4.0 and the releases before it were these:

| | 0.4.0 (`270fa685`) | 0.3.0 (`24e90e26`) | The first version (`42568d73`) |
| --- | --- | --- | --- |
| Freshness p50, ms | 39, 40, 40 | 40, 43, 43 | 36, 36 |
| Freshness p99, ms | 68, 69, 68 | 71, 76, 81 | 95, 117 |
| Worst freshness, ms | 141, 119, 116 | 224, 178, 268 | 279, 392 |
| Commit p50, ms | 10.7, 10.9, 10.7 | 6.3, 6.1, 6.0 | 5.7, 8.3 |
| Commit p99, ms | 22.9, 24.6, 23.3 | 15.4, 17.8, 21.5 | 39.6, 71.8 |
| Read p99, ms | 16.4, 17.4, 15.7 | 12.1, 19.3, 23.5 | 40.6, 28.8 |
| Filling all views, s | 13.7, 14.4, 14.4 | 27.0, 22.3, 22.5 | 19.9, 17.7 |
| Cores, all nodes | 10.2, 10.4, 10.6 | 15.4, 16.3, 16.6 | 17.5, 17.4 |
| Memory, GiB | 24.2, 25.1, 25.1 | 36.2, 38.0, 40.1 | 62.2, 55.6 |

The first version has no `--check-every`. Its third run failed: views fell 6 s behind, and a gateway then refused connections.
