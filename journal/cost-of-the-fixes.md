# What the fixes of 0.3.0 cost

Lumen at full size, steady, for 30 s after 30 s of warming up. Each commit took turns with `6086a119`, three runs each, on 32 cores that ran nothing else.

| | cores | freshness p99, ms | worst, ms |
| --- | --- | --- | --- |
| `f7514f87`: lost data, histories, PostgreSQL | 15.6, 14.9, 15.6 | 123, 69, 72 | 271, 133, 137 |
| `6086a119` beside it | 15.1, 14.6, 15.5 | 99, 73, 80 | 189, 209, 151 |
| `fcf32955`: also metered expressions, timed operators, and bounds on memory | 15.2, 15.9, 15.8 | 73, 77, 76 | 176, 167, 171 |
| `6086a119` beside it | 15.6, 15.5, 16.0 | 110, 71, 84 | 275, 122, 205 |
| `00ad7365`: also the testers' finds | 16.0, 16.4, 16.3 | 76, 136, 96 | 164, 516, 196 |
| `6086a119` beside it | 15.3, 15.4, 15.7 | 80, 77, 75 | 180, 144, 146 |
| `86fa356d`: also the later finds | 16.4, 15.9, 15.5 | 138, 77, 71 | 331, 224, 180 |
| `6086a119` beside it | 16.1, 15.5, 15.1 | 136, 74, 71 | 267, 167, 195 |
| `c253b8b1`: also the finds after those | 16.4, 15.9, 15.5 | 92, 75, 71 | 207, 208, 136 |
| `6086a119` beside it | 15.4, 15.1, 15.3 | 80, 74, 72 | 157, 154, 135 |
| `8c1eade8`: also the patience with huge rows and live leaders | 15.7, 16.0, 16.3 | 76, 74, 77 | 279, 160, 285 |
| `6086a119` beside it | 15.4, 16.1, 15.6 | 73, 81, 73 | 160, 171, 197 |
| `983a9cb1`: also the races of DDL. The sentries of followed tables have no part in this load. | 15.6, 15.0, 15.7 | 70, 68, 73 | 111, 117, 128 |
| `6086a119` beside it | 15.1, 15.5, 15.2 | 72, 72, 72 | 152, 174, 156 |

The medians of the cores are 3%, 2%, 6%, 2%, 4%, 3% and 3% above the release's. The third and the fifth are outside the spread of the runs beside them, and the gateways have the largest part of that. No answer was wrong. The five runs with a p99
over 100 ms had a busy host, but the one with 96 ms did not, and is unexplained. What each fix costs in availability or formats is in its own `bug-` file.

## Through three failures

`./freshet bench --json --check-every 20 --scenario three-failures`, in turns, on new seeds. Each commit ran its own driver. [The other scenarios](bugs/time-limits-at-full-load.md) were not timed beside the release.

| | recovery, s | cores | seconds of vCPUs that waited for the host |
| --- | --- | --- | --- |
| `41958d1f` | 7.5, 8.2, 8.8 | 17.4, 17.3, 17.5 | 16, 1, 30 |
| `6086a119` beside it | 7.6, 9.5, 9.8 | 17.3, 17.0, 17.2 | 22, 12, 24 |

All six miss the limit of 5 s, and the ranges overlap. Each recomputed 115 answers, and found none wrong and no phantom. In each, leases were granted as the zombie woke, so none proves that it would have been refused.
