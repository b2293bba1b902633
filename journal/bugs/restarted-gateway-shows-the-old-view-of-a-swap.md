# A restarted gateway showed the old view of a swap

Script: `wrong/restarted-gateway-shows-the-old-view-of-a-swap`. Found by a model reading [the design](../passing-names.md).

**How it showed.** A gateway heard of a swap, and restarted with an older saved catalog. It reached only a shard that had missed the swap, and gave the first user the old view.

**Cause.** A name passes once all gateways have heard, but a gateway could forget.

**Fix.** Until it has reached the controller, a gateway reads no view and calls no function. The first user's writes and reads of tables go on.

**Not chosen.** Saving the catalog before saying that it has heard. That costs a sync for each swap, and fails for a gateway that comes back with an old disk.

**Test.** `RenamingSimulationTest.aGatewayThatRestartsWithAnOlderCatalogDoesNotShowTheOldView`.

**Cost.** A gateway that restarts during an outage of the controller gives the first user `57P03` for views, as it did all other roles.

**Found on the way**, by a second reader: `INSERT ... f() RETURNING` didn't wait for a passing name. See `aWriteDoesNotShowAMeaningThatIsStillPassing`.
