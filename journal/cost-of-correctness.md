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

The host's other tenants matter more than the commit. The steady load has no DDL, sinks or PostgreSQL sources, which is where most fixes are. Their own pages say what they cost.
