# A view started from the sources that it was bound to

Scripts: `crash/replacing-a-view-and-creating-its-dependent-kills-the-workers` and `wrong/view-whose-input-is-replaced-before-its-commit-stays-empty`.
A tester who had not written the code found both, and their cause.

**How it showed.** A view was created over one that got other sources before the `COMMIT`, in the same transaction or by another client. With fewer sources, every worker that was given it stopped, again and again, and all views stalled.
With more, it had a frontier that lacked them. Over a definition that had come to use `now()` it was empty, and said that it was fresh.

**Cause.** The catalog binds a new view again to the definitions that have the names. The leader took its first moment from the sources in the client's request, and a run keeps the sources of its first moment.

**Fix.** `Leadership.whenUsable` takes the view from the catalog.

That was not enough. Another tester showed that a second new view, over the first, still went wrong (`wrong/second-view-over-a-replaced-input-stays-empty`): its own plan was unchanged, so the catalog kept its sources.
`CatalogEdit.create` now works them out for every view that reads a view, unless an earlier release logged it.

**Test.** `BirthSimulationTest`, with fewer, more and other sources, and with `now()`. It was seen failing without each of the two fixes.

**Cost.** None.

**After an upgrade.** A third tester showed that a cluster or backup of the last release that already had such a view still crashed every worker, before the view could be planned again (`crash/upgrade-keeps-a-view-that-kills-the-workers`).
A range whose dataflow reads a source that its run lacks now stops as broken, like one that can't be compiled, and the renewal replaces its view. `RenewalSimulationTest.aViewThatWasGivenTheWrongSourcesHarmsNoWorkerAndIsMended` failed before. No log entry means anything else.
