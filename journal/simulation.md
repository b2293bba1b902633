# Simulating the whole cluster

Each module has seeded fault tests of its own, and all of them passed before the modules first ran together. The
question was whether a simulation of everything at once would earn its cost, about half a second of one core for a seed.

## What it found

In its first 2,000 seeds, four bugs. None was a wrong answer, and each lay between two modules.

| seed | what happened | cause |
| --- | --- | --- |
| 449 | A group never counted as settled, so it was never merged. | Two runs with the same rank each kept one shard's leases. The same log showed a new holder asking for its lease ten times over, on a stale report. |
| 422 | A subscriber was refused a frontier that it had just been shown. | The store aged its history by the moments' wall time, which leapt when two of the controller's clocks did. |
| 1635 | A store shard never had a leader again. | Its recovery from a full disk, a flipped bit and a power loss together. |
| 1042 | Moments stalled for 3 s after a source was back. | A link to a machine that lost power is silent, not closed, until something is written to it. |

These seeds stay in `ClusterSimulationTest`. A seed replays only on the same code, so they are weaker than scripted tests.

After those fixes, 100,000 seeds passed at commit eadfe16. That run did not check that subscribers catch up, that a read
at a moment fails only as documented, or that every request is answered.

The last of those checks found a fifth bug, in 5 of 1,600 seeds (711, for one). A read that reached the mirror just after
its view's drop waited for ever if the store had never heard of the view. With that fixed, another 100,000 seeds passed
all the checks at commit 8e86cea.

## Wrong guesses

- The first oracle replayed the replicas' own log. That trusted the code under test, and the log is rightly gone when
  both replicas lose their disks. Each transaction now appends its id to a ledger row, and the oracle redoes the
  transactions in Java.
- The first fix for seed 1042 probed only the link to the old leader. The seed still failed, on a link that was waiting
  for a new one.
- The simulation charges nothing for computing, and its usual delays are under a millisecond. So it missed that catching
  up is bound by round trips, that a burst of steps swamps a gateway, and that a new primary's code is cold. Runs on real
  machines found those.
