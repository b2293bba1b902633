# Small pieces passed for a small view

**Seen.** Once a streamed step went to the shard in pieces of 128 KB, `OversizeSimulationTest` filled two voters' disks, and they stopped.

**Cause.** On nearly full disks a view under 256 KB is never refused. Its size was taken as its contents plus the one piece at hand, and contents don't grow until a step's last piece.
So an empty view took any number of pieces under that size. The earlier pieces of 512 KB had hidden it.

**Fix.** `Room` also counts what the step's earlier pieces have added to the view. The test is unchanged.
