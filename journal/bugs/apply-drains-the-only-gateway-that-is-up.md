# A drain took the only gateway that served

**How it showed.** A tester suspected it. With gateway-1 dead, `apply --gateways 1` drained gateway-2 and exited with 0, and no client could connect.

**Cause.** That of [the replicas](drain-takes-the-only-replica-that-serves.md): `apply` keeps the first members of a group whatever their state. That fix looked only at replicas.

**Fix.** Before a gateway drains, by `apply` or by `drain`, the command waits until one that stays is ready and its heartbeat is not overdue. A gateway that is cut off stays ready, but its heartbeats stop.
One is enough, so that dead gateways can be drained one by one.

I did not make `apply` choose the dead gateway. Clients know gateways by address, and a second run could choose differently from the first.
A gateway that fails after the check is not noticed. Nor is one that is cut off if it was so for under a heartbeat, or if the controller's voters have never heard from it.

**Test.** `SteeringTest.aGatewayLeavesOnlyOnceAnotherServes`, which failed without the fix. The script is `apply-drains-the-only-gateway-that-is-up`, and only it tries a cut, with `CUT=1`.

The script's first probe was wrong. It sent `SELECT 1`, which a gateway that is cut off still answers, so `CUT=1` said BUG though the command had waited. The probe is now a committed write, and the verdict is unchanged. The fix's author made that change.

**Cost.** `apply` waits while every gateway that is to stay is down, and says so. To give such a one up instead, `drain` it.
