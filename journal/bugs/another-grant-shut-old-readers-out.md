# While a source was away, another grant shut old readers out of a plain view

**Found by** a model testing [births](../births.md). It was never in a release.

**How it showed.** A role that had long read a plain view got `57P03` once it joined an unrelated group, or the view was granted to `PUBLIC`, until the source was back.

**Cause.** A reader awaited every birth that opened the view, and one without a place counted as the earliest of all.

**Fix.** Only the ways that have their places count, and a role waits only if it has none.

**Tests.** `HiddenRowsSimulationTest.anOldRightOutlastsANewOneThatAwaitsItsSource`, and `promise/another-grant-shuts-old-readers-out-while-a-source-is-away`.
