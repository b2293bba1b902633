# A cut-off gateway let a dropped role write, and nobody was told

**How it showed.** With one gateway and a source cut off, `DROP ROLE` returned after half a second. The role could still log in there and delete rows.

**Cause.** DDL waits 0.5 s for the gateways that have a link to the leader, and forgets one that misses that. Stale plans are safe, but stale rights aren't.

**Fix.** Whatever takes rights away waits up to 5 s for every gateway of the cluster, linked or not, and warns of each that it missed, by name.
A lease on a gateway's rights would close the gap, but would stop its writes whenever the controller is away, which is promised not to happen.

A warning [turned out not to be enough](cut-off-gateway-honours-a-right-that-is-gone.md).

**Cost.** While a gateway is down, each such statement takes 5 s.

**Test.** `StaleCatalogSimulationTest.takingRightsWaitsForEveryGatewayAndNamesThoseThatItMissed`, and `testing/bugs/security/cut-off-gateway-lets-a-dropped-role-write.py`.
