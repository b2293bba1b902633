# A drain took the only replica that served

**How it showed.** A tester who had not written the code lost one replica's disk, wrote 60 MB and ran `apply --replicas 1`. It drained the replica that worked, and exited with 0. Views stood still until the other was started,
and `freshet.changes` then gave `72000` for commits that were a minute old. `drain` did the same when the other replica was cut off. No row of a table was lost.

**Cause.** `apply` keeps the first members of a group whatever their state, and waited only for nodes that had joined after the founding. `drain` waited for the others to be `ready`, which a replica stays once it has been.

**Fix.** Both commands go through `Steering.drain`, which waits until each replica that stays is ready and has replayed as much as the leaving one had.

I did not make a replica that has no primary say that it is not ready. `up`, `restart` and `backup` wait for that word too, and could then wait for good on a source that has stopped.
So a replica that is cut off from a source with no new commits still passes. It lacks nothing, and the voters keep what comes later, but views wait for the cut to heal.

**A hole in that fix.** Another tester paused the leaving replica for the moment in which it was asked, and its position counted as 0 (`drain-trusts-any-replica-if-the-leaving-one-is-silent`).
A silent replica is now taken to have all that its source's voters have. If they are silent too, the command waits.

**Test.** `StandInsTest`, whose three cases failed without the fix. The scripts are `apply-drains-the-only-replica-that-is-up` and `drain-trusts-a-replica-that-is-cut-off`.

**Cost.** `apply` waits for a replica that is down and is to stay, and says so. To give that one up instead, `drain` it.
