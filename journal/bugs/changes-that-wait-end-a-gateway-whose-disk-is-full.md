# Changes that wait ended a gateway whose disk was full

**Found by** the developer, by reading [the fix for a view's own rows](reading-a-view-ends-a-gateway-whose-disk-is-nearly-full.md). `testing/bugs/crash/changes-that-wait-end-a-gateway-whose-disk-is-full.py` then showed it.

**How it showed.** A gateway with little free disk stopped once a slow sink's changes, or those behind a long transaction, outgrew their memory.

**Cause.** Those are maps, and `Storage` let a spill that failed stop the node. That is right for a voter, but a gateway can fetch all of them again.

**Fix.** The owner of the biggest map that could not be written decides (`MapOwner.giveUp`). A sink ends its connection and gives its lease up, as it also does if a topic's repair finds no room.
A mirror lets go of the view, whose readers get `53100`. Other owners stop the node as before. A half-written file is deleted.

**Test.** `FullScratchSimulationTest.aGatewayWithoutRoomForWhatALongTransactionNeedsGoesOn`. Only the script has the sink.

**Cost.** On a full disk, one long transaction can end that gateway's subscriptions to the views that it has read.
