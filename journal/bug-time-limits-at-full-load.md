# Time limits that are missed at full load (open)

Scripts: `rolling-restart-puts-views-behind`, `big-copy-puts-views-behind`, `exploding-join-puts-views-behind`, `three-failures-recover-slowly`, `writes-resume-late`.

**How they show.** Each script has the figures of `6086a119`. [The worst moments](worst-moments.md) has what is known of their causes.

**Measured.** `./freshet bench --json --check-every 100 --warm-up 15 --seconds 10 --scenario S`, one run each, on 32 vCPUs that ran nothing else. Steal is how many of them
were waiting for the host, on average. No answer was wrong in a run that ended.

| scenario | commit | steal | result |
| --- | --- | --- | --- |
| `exploding-join` | `356bdb87` | 0.03 | 0.73 s, and 1.03 s for the view in the same group. That is within the limit. |
| `bulk-load` | `a71dde28` | 0.03 | 7.9 s after the `COPY`. Fresh again 8.3 s after 30 s of lag. |
| `three-failures` | `356bdb87` | 0.5 | Fresh again after 12.8 s. The first 4 s gained nothing. |
| `rolling-restart` | `356bdb87` | 0.1 | 4.8 s, and 18.5 s for clients that moved. Outside the two gateways' restarts no second was over 1.2 s. |
| `node-loss` | `a71dde28` | 0.35 | It ended with "too many clients". |
| `node-loss` | `a14f1a79` | 2.0 | Commits queued for up to 9 s from before any leader was lost, so it says little. 3.6 s, and 13 s for clients that moved. |
| `rolling-restart`, three times | `a71dde28`, `a14f1a79` | 1.9 to 2.3 | None ended within 330 s. |

**Tried.** The gateways' part had [a new cause](bug-one-gateway-cannot-take-the-others-clients.md), which is fixed. No run on a quiet host has followed that fix.

For the recovery from a long lag nothing was changed. By reading, a replica that catches up gives each reader a few steps for every 512 KB that it replays, which may be why the first seconds
gain nothing. After that the ranges' own work on 30 s of changes decides. Longer leaps were considered and not tried, since a standby would take a long step for a holder that has stopped.

**Tests.** `bugs/timed/`. Each needs a whole machine for minutes, so `./check` only names them. The scripts themselves have not been run.
