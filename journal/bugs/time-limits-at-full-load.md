# Time limits that are missed at full load (open)

Open: `timed/big-copy-puts-views-behind` and `timed/three-failures-recover-slowly`. Found by the benchmark.
`exploding-join-puts-views-behind` and `writes-resume-late` now hold, and so does [the rolling restart](rolling-restart-puts-views-behind.md).

**How they show.** Each script has the figures of `6086a119`. [The worst moments](../worst-moments.md) has what is known of their causes.

**Measured.** `./freshet bench --json --check-every 200 --warm-up 15 --seconds 10 --scenario S`, on 32 vCPUs that ran nothing else. The host took under
0.7 of them on average. No answer was wrong. The figures were judged by the scripts' rules, but the scripts themselves have not been run.

| scenario | code | result |
| --- | --- | --- |
| `exploding-join` | `356bdb87`, and twice `f5b19908` with the first attempt below | 0.73, 1.44 and 0.60 s. The limit is 2 s. |
| `node-loss` | twice the latter, and `38105ffe` | A source was silent for 0.24, 0.19 and 0.28 s at most. Up to the gateway's loss no commit waited over 0.55, 0.64 and 0.38 s. Views were at most 1.1, 1.3 and 1.4 s behind, and the dead gateway's clients 3.3, 3.2 and 4.3 s. |
| `bulk-load` | `a71dde28` | **7.9 s** after the `COPY`. Fresh again **8.3 s** after 30 s of lag. |
| `three-failures` | `356bdb87`, `f5b19908` | Fresh again after **12.8** and **8.4 s**. The first 4 and 2 s gained nothing. |

The exploding join's 2.5 s went with [the eviction of slow views](slow-view-holds-back-its-group.md), as far as we can tell. Nothing was changed for the writers' wait:
its 1.04 s were seen on a saturated machine of 8 cores, and 2.3 s with a virtual machine away. Neither has been run again.

**A test that was wrong.** `writes-resume-late` asked that no commit wait over 1 s. A commit that loses its connection waits 2 s in the driver, which then looks its outcome up,
so it could never pass. It now asks what P41 does, the time between a source's acknowledgements, and keeps the 1 s for every commit before the gateway's loss. A tester who had not
written it found that a stall at the very end would pass, so no commit at all may wait over 3 s. That tester then approved it.

## Attempts that failed

1. **Don't leap for a lagging replica.** A run counts its wait for the log as a step's length, and so takes ever longer steps. A replica begins a read only when it has replayed all of it,
   which fits the seconds that gain nothing. With that wait left out, the views gained ground a second sooner and then more slowly: 8.7 s against 8.4. It was taken out again.
2. **More ranges**, with that change, `--workers 12` and `placement.range_rows=700000`. The `COPY` cost 9.8 s, and the recoveries took 7.9 and 8.7 s. So the ranges' threads are not
   the only limit. By reading, the next are the replica's one loop, which replays the log and, from four ranges on, also indexes it, and range 0, through which all output passes.

Not tried: computing a big transaction before its commit, in a standby that is thrown away if it fails. Holding back the source's acknowledgements until the views have it would meet the
figure only by stopping every writer for as long, against P93.

**Tests.** `testing/bugs/timed/`. Each needs a whole machine for minutes, so `./check` only names the open ones.
