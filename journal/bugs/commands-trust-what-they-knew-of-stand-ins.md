# `restart` and `drain` trust stand-ins that have failed

Scripts: `hang/restart-takes-a-second-voter-after-waiting-for-a-replica.py`, `promise/drain-trusts-a-replica-that-lags.py` and `promise/drain-trusts-a-gateway-that-is-cut-off-with-a-controller.py`. **Found by** a model testing the operator's tools.

**How it showed.** A restart that had waited for a lagging replica took down a voter whose fellow had died meanwhile, and the source stopped. A drain took the last gateway that served, since the other was cut off together with a voter of the controller. Another took the only replica that was not 30 s late.

**Causes.** The wait for replicas had been put between the choice of a batch and its restart, by the fix that made `restart` wait for them at all. A heartbeat counted whichever voter had heard it. And the leaving replica's position was read once, so any stand-in got there in the end.

**Fix.** `StandIns` answers and never waits, and the batch is picked again at each look. A gateway's stand-ins are looked at once more after its clients have moved. Only voters that know of a leader are asked for heartbeats. A replica must reach a position that is at most a second old.

**Dropped.** Letting the other nodes go ahead of a replica that must wait. It changes the order of every restart under load, for no gain in safety.

**Cost.** Each look also asks the controller's voters for their status. A node whose heartbeats go to a voter that is catching up is no stand-in until that has.

**Test.** `SteeringTest.aGatewayThatOnlyACutOffVoterHearsIsNoStandIn`. Only their scripts show the other two.
