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
