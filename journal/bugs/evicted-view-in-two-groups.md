# A restart put an evicted view back in its old group

Scripts: `evicted-view-in-two-groups`, `evicted-view-stalls-its-old-group-after-restart`.

**How it showed.** After a restart the old group was built with the evicted view again. It stalled, or fought the new group for the lease.

**Cause.** Only workers' reports remembered an eviction.

**Fix.** The placement already shows it: groups are merged and split whole, so a view that is in a newer group without its neighbours was evicted. Nothing new is stored.

**Test.** `SlowViewsTest.anEvictedViewStaysOutOfItsGroupWhenEveryWorkerRestarts`.
It was seen failing with the fix undone.

**Cost.** None.
