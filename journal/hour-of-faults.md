# What an hour of faults finds

## The problem

Each fault had passed alone, but two hours of random ones at `b93aa5b` had not: writers waited up to 2.0 s, four times for
no known reason, and Lumen's driver ended with 43 commits unsettled. The logs said nothing about time, so nodes now log a
disk operation or a thread that is held up for 250 ms.

## The runs

All at scale 0.25 and seed 5, on five 8-core machines and one for the clients. None had a wrong answer.

| commit | failed after | with | change |
| --- | --- | --- | --- |
| `db0f74f` with `94e70f6` | 60 minutes | 1,998 commits unsettled, on a healthy cluster | The driver reads each gap in the positions once, while the log has it. |
| `de4ae8b` with that change (`11e09cb`) | 5 minutes | a writer waited 1.7 s | `freshet.changes` makes its rows off the client's loop (`e726741`). |
| `c02cbbb` with that change | 33 minutes | `status` took 3.03 s | It asks for the membership and the nodes at once. With every port silent, on a saturated machine: 2.9 and 3.2 s, from 3.7. |

The checker gained faults between the second and the third, so the same seed drew others.

The new log lines found the second cause. One of a gateway's loops was held for up to 700 ms again and again, also after the
views had caught up. The checker's reader of `freshet.changes` was catching up on that loop, and a profile showed it turning
megabyte chunks into JSON there. That may also have been the four stalls at `b93aa5b`.

## Wrong guesses, and one unproved

- *The unsettled commits are the engine's, since the last error was `57P03`.* That error was left over from the last time
  that every node was killed. Both gateways ran statements on that source while the driver's commits stayed unsettled.
- *An attempt that lands late leaves a gap that the driver reads for ever, until the log drops it.* The old code would hang on
  that, and only in a run of over 15 minutes. A build that printed such gaps showed none in 48 minutes, but a later run had
  two, as a partition healed. So this is likely, and unproved. The old code also had no time limit on its reads of the log, and the new one says what it is stuck on.
- *A timetable that fits the faults fits the cluster.* Work now moves back to a worker some 10 s after it returns, and the
  checker leaves out a fault that falls due meanwhile: 4 of 50. The hour is better run on one quiet machine, where each
  fault waits for the last.
