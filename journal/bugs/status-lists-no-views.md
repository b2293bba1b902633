# `status` listed no views on a healthy cluster

**How it showed.** `LifecycleTest.statusShowsNodesSourcesAndViews` failed on a busy machine.

**Cause.** The wait for the gateways ended 2 s after the command's JVM began. On a busy machine the JVM's own start and the login used that up.

**Fix.** The deadline is for silent nodes. Once a gateway has said that it is ready, the command waits for its answer, which takes the gateway a second at most.

**Test.** `RepairTest.statusListsTheViewsEvenIfItsOwnStartUsedUpItsTime`.

**Cost.** On a machine that is short of CPU, `status` is late instead of incomplete. Its time there is its own JVM's start, which this doesn't shorten.
