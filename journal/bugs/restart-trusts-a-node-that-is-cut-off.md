# A rolling restart took down a source's only working replica

**Found by** a model testing the operator's tools.

**How it showed.** With one of two replicas cut off, `restart` took the other down in its first batch, and views stood still until it was back.

**Cause.** A node that is cut off still calls itself ready. `drain` had learnt that twice, and asked gateways for heartbeats and replicas for positions. `restart` asked for neither. And
[positions tell nothing while a source is idle](drain-takes-the-only-replica-that-serves.md).

**Fix.** One test says whether a node can stand in, for both commands and every role: it is ready, and its heartbeat is not overdue. `restart` also waits for the other replicas' positions, as `drain` does.
A replica that is cut off only from an idle source still passes.

**Test.** `RestartTest.aReplicaThatIsCutOffStandsInForNone`, on an idle source, not run without the fix. `promise/restart-trusts-a-replica-that-is-cut-off.py` failed before, and passes.

**Wrong guess.** The test first expected the command to restart the cut-off replica instead, and hung. The command waits for the first of a group, as it does when the second is down.

**A hole in the first fix.** On a very busy machine the test's replica was cut off before any keeper had heard it, and the test waited in vain for an overdue heartbeat. The fix took such a node for well,
as it would after the controller's voters had restarted. Now it does so only if no keeper answers at all, and the test goes on in either case.

**Cost.** Each look at stand-ins asks the controller for the heartbeats.
