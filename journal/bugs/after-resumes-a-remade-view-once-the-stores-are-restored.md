# A restore forgot which views had been dropped

**How it showed.** After a restore of the stores, `AFTER` a dropped view's frontier resumed a new view of the same name, so the subscriber kept the old rows.

**Cause.** Only the stores kept tombstones.

**Fix.** The controller keeps each dropped view's name and sources. When it reopens a shard, it gives those tombstones at the sources' heads. The frontier at
the drop would not do, since a view goes on publishing until its shard hears of the drop.

**Test.** `ForgettingSimulationTest.aRemadeViewCannotBeResumedAfterARestore`.
It was seen failing with the fix undone.

**Cost.** After a restore, a view whose name was ever dropped refuses `AFTER` every frontier up to the restore. Past 20,000 dropped names, every view does.
