# A stopped view lost its rows when it moved

**How it showed.** A view was stopped at a limit, and gave its last rows. After its shard had been drained, its reads failed with `54000`. Two testers who had not written the code each found it.

**Cause.** A view reaches its new shard by being filled again, and a stopped one can't be. The move went on without it, and the old shard forgot the only copy.

**Fix.** The controller's leader copies each stopped view that moves (`ViewCopy`): it follows the old home as a mirror does, and fills the new one as a run does. The handover waits for that.
The copy is older than the new shard, which would therefore hide it. So the handover names the stopped views of which the old home has forgotten nothing, and the new home shows those as it does parked ones.
That exemption now passes a restore's floor too, so a restore ends it, with all parking.

**Rejected.** Making the move wait for the view to go on. One view could then keep a shard from ever draining.

**Test.** `StoppedViewSimulationTest.itTakesItsRowsAlongWhenItMoves`, with and without restarts of both shards. Both cases failed without the fix. The script is ok.

**Cost.** The rows are read twice, and pass through the controller a few pieces at a time. Only views of one row were copied in these tests. Version 6 of `store.control`.
A view that the new shard has no room for, or whose new shard restarts in the instant before it is parked there, still gives `54000` until it can go on.
