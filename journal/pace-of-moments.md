# The pace of moments, and catching up

## A fixed interval, or as fast as the pipeline drains

Waiting for the next moment is the largest part of freshness: half of 25 ms on average, against 3 ms or less for each of
the other stages. The other design starts an attempt as soon as every run has computed the last moment (commit 48efbed,
`moments.pace=drain`). Lumen at scale 0.05, 30 s a run, alternately on one 8-core machine with the C1 compiler only.
One run of the second design failed to start, on a port that was in use.

| | freshness p50 | freshness p99 | commit p99 | controller, stores and workers, cores |
| --- | --- | --- | --- | --- |
| every 25 ms | 45, 35, 34 ms | 96, 69, 65 ms | 31, 16, 15 ms | 2.1, 2.0, 1.9 |
| as the pipeline drains | 48, 36 ms | 119, 100 ms | 40, 31 ms | 2.5, 2.6 |

We expected draining to win on freshness and lose on CPU. It lost on both: every moment holds commits and wakes every
node, and the machine had no processors to spare for that. On an idle machine it may still be fresher, but freshness is
already inside its goal there, and cores are the cost that counts. **The interval stays.** At full load we later
[stretched it to 40 ms](cost-of-a-step.md). Draining was never run at full load, or on a machine with cores to spare.

## A run that falls behind

We assumed that a run catches up at the speed of its dataflow, many times real time. It doesn't. Each step costs up to
five rounds of exchange, however little changed.

- With six workers on two machines 2 ms apart, at scale 0.25, groups stayed 3 to 23 s behind with processors to spare.
- After 30 s of replica lag, 1,200 steps took 12.8 s. The goal is 5 s.

| option | |
| --- | --- |
| Merge steps freely | A standby then has no step that starts where the holder stopped, and must be rebuilt just when it is needed. A read-only transaction's moment may be skipped. |
| Fewer moments while a run is overloaded | Stops the lag from growing, but does nothing for moments that are already logged. |
| Leap only where it is safe | A holder leaps up to 16 moments, and any other run only over versions that the stores have passed. Moments given to readers are never skipped. |

We built the last two, since leaps alone leave a standby trailing, and busy readers can pin every moment. In the
simulation, with 4 to 5 ms between nodes, views are under 1 s old within 5 s of a 30 s stall
(`ClusterSimulationTest`). [Another entry](runs-under-faults.md) has the figures from real machines.

Catching up faster moved the cost elsewhere. In one `bulk-load` run at scale 0.25, views over other sources stayed near
100 ms through the stall, but reached 1.9 s in the three seconds of catching up. Commits and reads hardly noticed, so we
suspect the stream from each store shard to each gateway, which carries every view's steps in order. That is not profiled.

## Moment by moment, or one netted leap

`bulk-load` at scale 0.25 on two workers without standbys, after 30 s of lag on every replica. These are single runs on a machine with a load of 60 to 100,
so the times are rough. The CPU is that of the key ranges and of the stores' loops until they were back at their usual.

| a holder's step | fresh again after | ranges, stores: CPU |
| --- | --- | --- |
| one moment | about 8 s | not recorded |
| up to 16 moments | about 6 s | 8.8 s, 4.1 s |
| all that it is behind | about 3 s | 6.6 s, 1.8 s |

One leap is about twice as quick, and halves the stores' work. **The limit of 16 stays for now.** A leap takes seconds in which the holder shows no progress, so
its standby would take the lease after 600 ms and begin again, and the first run could not go on from the versions that the second publishes. The holder
needs a way to tell its standby that it is at work first. That is not built, and leaping with standbys was not run.

We first compared them on `partition`, and found no difference between leaps of 1 and of 16. A source that is cut off has no moments, so its views take one netted step anyway.
