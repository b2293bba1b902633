# A stopped view was unreadable after a restart

**How it showed.** A view was stopped at a limit. After `down` and `up`, its reads waited for ever, where they used to give its last frontier. A tester who had not written the code found it.

**Cause.** [The fix for shards on recent copies](shard-on-recent-copies-shows-older-frontiers.md) shows a view only at the last moment of its sources, which a stopped view never reaches.

**Fix.** The controller names the stopped views, and their shards park them in their logs. A parked view is leased again only once the controller has logged a bookmark past its waking.
So one that is still parked in a log that passes the controller's check has shown nothing later, and is shown at once.

**Rejected.** Showing every view that has no lease would let one that had just gone on go back.

**Test.** `StoppedViewSimulationTest`, seen failing both without the exemption and without the wait for the bookmark.

**Cost.** A stopped view that can go on waits for the controller's next bookmark, which is logged twice a second. Two new commands in a shard's log.

## A view that was not parked in time

**How it showed.** Reads still waited for ever if the view stopped just before a crash or only after the restart, or if an earlier release had stopped it. So did reads of its dependents. A tester who had not written the code found it,
with `stopped-view-is-unreadable-after-an-upgrade-or-a-crash`. `view-that-a-release-stopped-is-unreadable` shows the last case too.

**Cause.** Only a view that is shown can be parked, and after an upgrade none is shown until it has filled again.

**Fix.** Nothing proves that such a view's rows are the newest that were shown, so they stay hidden. The controller tells gateways which views are stopped. Twice a second, a gateway with a read that waits for one asks its store.
If that has nothing to show twice running, the read fails with `54000` and the limit.

**Test.** `StoppedViewSimulationTest.oneThatStopsOnlyAfterTheRestartFailsItsReadsUntilItCanGoOn` got no answer without the fix. Both scripts pass, the tester's in all three cases, and now accept only the rows or the limit's error.

**Cost.** The release gave such a view's last rows, and this gives an error. A read of a view that stops in its first fill fails too, where it waited. A parked view's reads can get the error if its shard takes over half a second to open.
Each read is entered in a map while it waits. `controller/watch` has a new field in its unreleased version 3.

## A read of a later frontier

The developer found by reading that a read in a transaction, or with `min_frontier`, still waited for as long as the view was stopped. It now fails in the same way. `aReadThatNeedsALaterFrontierOfOneThatIsShownFails` was seen failing without that,
and replaced a test that expected the wait. That broke a promise, and [was undone](min-frontier-does-not-wait-for-a-view-that-will-go-on.md).

A read also waited after an upgrade if only the view's new plan passed a limit. [A later fix](stopped-dependent-keeps-a-healthy-view-unreadable.md) lets such a plan take over, so the read gets `54000`. `RenewalSimulationTest.aDependentThatIsStoppedOrStalledDoesNotHoldBackItsInput` has that.
