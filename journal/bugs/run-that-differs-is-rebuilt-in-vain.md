# A run that differed was rebuilt in vain while a source was down

**Found by** the developer, by reading [the check at a takeover](failing-view-escapes-the-check-at-a-takeover.md). It has no script, since it needs two builds that compute different rows.

**How it showed.** In the simulator, with no new moment, a worker was rebuilt 2,204 times in 10 s. The real controller waits 500 ms between tries, but each is a whole fill. It ended with the next moment.

**Cause.** A run compared itself with the store as soon as it had reached the store's version. A fill replaces only older contents, so the next run, filled at that same moment, differed too.

**Fix.** `TakeoverCheck` compares when the run has the first part of a later step, and before that is sent. A later moment then exists, and one rebuild does.

**Test.** `TakeoverTest.aRunThatDiffersIsRebuiltOnlyOnceThereIsALaterMoment`. `anErrorThatOnlyTheHolderComputedDoesNotOutlastIt` now allows one rebuild, where it allowed five. Both failed before.

**Cost.** None was found.
