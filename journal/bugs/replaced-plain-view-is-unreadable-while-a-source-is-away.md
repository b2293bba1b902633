# A replaced plain view was unreadable while a source was away

Script: `hang/replaced-plain-view-is-unreadable-while-a-source-is-away`. Found by a model testing the core. [Another fix](name-goes-back-when-a-view-is-swapped.md) caused it, and had accepted it as a cost.

**How it showed.** After a column was added to a plain view over a stalled join, its reads hung.

**Cause.** A name always waited for the heads of the time when it passed, even if what it meant before had stood just as still.

**Fix.** If the name's earlier meaning read all the same sources, their latest moment will do, together with whatever that meaning was itself waiting for.

**Test.** `RenamingSimulationTest.aNameThatReadsNoNewSourceDoesNotWaitForOneThatIsAway`.

**Cost.** One optional field. Before version 6 a name waits only for that latest moment, as in 0.4.0.
