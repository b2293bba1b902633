# A source that skips though it has lost nothing

One seed in 1,600 of `ClusterSimulationTest` had a commit acknowledged at a position that was a time, where the judge expected 43. No commit was lost.

The first guess was a lost greeting. A trace of every `Hello` showed none lost. The source had been in doubt since two voters restarted, and each new primary waits up to 2 s for the gateways before it ends a doubt.
Meanwhile it commits no command. Two voters were wiped 0.7 s apart, each after the other had caught up and was ready. But a voter counts as having come empty until it sees a command committed in the present term.
So the third, once elected, took both for empty, and skipped as [the manual](../docs/internals/sources.md#after-restarts) says it will.

| option | verdict |
| --- | --- |
| Let a voter count as restored once it has caught up | No. It may have caught up with a peer that is itself an old copy. |
| Have a primary in doubt commit a command now and then, as an idle one does | It would narrow the window to that period, and not close it. Left. |
| **Have the judge take a skip** | One, to a time, and only from a source of which the run has wiped most voters. Positions must be dense on both sides, every acknowledged commit must be in the ledger, and no view may stand in the gap. |

`HistoryTest` shows that each of those still fails. The judges of other simulations take no skip.
