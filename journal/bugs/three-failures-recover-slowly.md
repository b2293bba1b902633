# Views recovered slowly from three failures

Script: `timed/three-failures-recover-slowly`. Found by the benchmark.

**How it showed.** At `6086a119`, the last view was fresh 6.8 to 10.4 s after 30 s of replay lag had ended. The promise is 5 s.

**Cause.** Each group took its backlog in 57 leaps on three threads, and its standby repeated them. The driver's own bookkeeping added up to 1.4 s.

**Fix.** A backlog is [one leap](../free-passes.md), on [eight slices](../slices.md), while [standbys wait](../waiting-standbys.md). The driver [does that bookkeeping later](../first-big-step.md).

**Measured.** The script's command gave 3.2 s at `270fa685`, in one run on 32 vCPUs that ran nothing else.

**Tests.** `ReplayHorizonTest` and `StandbyPauseSimulationTest`.

**Cost.** Views stand still during the leap.
