# A stopped view was unreadable after a restart

**How it showed.** A view was stopped at a limit. After `down` and `up`, its reads waited for ever, where they used to give its last frontier. A tester who had not written the code found it.

**Cause.** [The fix for shards on recent copies](bug-shard-on-recent-copies-shows-older-frontiers.md) shows a view only at the last moment of its sources, which a stopped view never reaches.

**Fix.** The controller names the stopped views, and their shards park them in their logs. A parked view is leased again only once the controller has logged a bookmark past its waking.
So one that is still parked in a log that passes the controller's check has shown nothing later, and is shown at once.

**Rejected.** Showing every view that has no lease would let one that had just gone on go back.

**Test.** `StoppedViewSimulationTest`, seen failing both without the exemption and without the wait for the bookmark.

**Cost.** A stopped view that can go on waits for the controller's next bookmark, which is logged twice a second. Two new commands in a shard's log.

**Open** (`view-that-a-release-stopped-is-unreadable`). A view that is not parked at the restart still waits until it can go on: one that stopped an instant before, or was in the middle of a try that had taken the lease. So does one that an
earlier release had stopped, as a second tester saw, since no view is shown after an upgrade until it has filled again. Drop such a view, or mend what stops it. Not tried: failing such reads at once with the limit's error.
