# One pace for all groups, or a pace for each

The controller stretched the interval between moments until the slowest run could keep up. So one heavy view made every
view up to eight times staler, whatever its sources.

The trial had two sources. One had a sum over 100 rows and 24 writers. The other had a running total over 150,000 rows whose first
row changed 100 times a second, which takes 150 to 200 ms a step. Lag is from a commit's answer to a read that has it. The runs
alternated, on a 32-core machine that was busy with other work (a load of 35 to 60).

| | light view: p50, p99 | heavy view: p50, worst of about 20 |
| --- | --- | --- |
| one pace | 206, 238 ms and 199, 237 ms | 243, 433 ms and 359, 432 ms |
| a pace for each | 29, 58 ms and 36, 81 ms | 380, 445 ms and 394, 559 ms |

**Each group has its own pace.** The log of moments stays as it was, and a slow holder leaps over some. It still stops at every moment that
a transaction was given, so views keep the versions that they need in common. The heavy view loses a little, since up to two of its steps are under way
and the moment that it starts from is no longer taken just in time.

The controller still stretches the interval when even the quickest run is slow, as on a wide or distant cluster. There, moments that
nobody uses would only hold commits. A run waits at most 200 ms between steps: a longer gap and a slow step together look to its standby
like a holder that has stopped.

Not measured: a cluster of hundreds of workers, where light groups now take more steps than they did, and so more CPU.
