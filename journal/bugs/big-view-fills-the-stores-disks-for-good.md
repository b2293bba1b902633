# A view filled the stores' disks

**How it showed.** A view of 900 MB on disks of 500 MB stopped all three voters.

**Cause.** A store looked only at `store.data_bytes`, and only at the first piece of a fill.

**Fix.** `Room` judges every piece. While most disks are nearly full, one that grows a view is refused, and that view is evicted or stopped. Small views, and a small allowance
for the rest, keep the neighbours going.

**Test.** `OversizeSimulationTest.aViewThatOutgrowsNearlyFullDisksStopsAloneAndGoesOnWhenThereIsRoom`.
It was seen failing with the fix undone.

A shard whose disks an earlier release had already filled [starts empty](clusters-that-a-release-broke-cannot-start.md).

**Cost.** A big view that grows is stopped while disks are within their reserve, though it might still have fitted.
