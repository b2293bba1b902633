# Reading a view ends a gateway whose disk is nearly full

Script: `crash/reading-a-view-ends-a-gateway-whose-disk-is-nearly-full.py`. **Found by** a model testing the core.

**How it showed.** A gateway with 30 MB of free disk stopped with status 70 at each read of a view of 190 MB, and took its other sessions along.

**Cause.** `RunMemory` spills, sorts and merges on other threads, and a `DiskException` there stops the node. One spill holds runs of several views, so no one reader can be refused for it.

**Fix.** A file of rows that can't be written gives `53100`. The mirror then lets go of one view: that whose sort or merge it was, or for a spill the one with most on the heap.
Its readers and subscribers get the error, and the next request fetches it afresh. For a minute the gateway also tells the others to prefer the second owner of that shard's views.

**A wrong guess.** The first test set the simulated disk's capacity, which scratch files ignore, so nothing failed to be written.

**A regression.** A model testing this fix found that a sink then stayed on that gateway for good: `hang/sink-never-leaves-a-gateway-whose-disk-is-full.py`, its only test. The holder now gives its lease up.

**Test.** `FullScratchSimulationTest.aGatewayWithoutRoomForAViewRefusesOnlyItsReaders`.

**Cost.** Each refused read fetches the view until the disk is full again.
