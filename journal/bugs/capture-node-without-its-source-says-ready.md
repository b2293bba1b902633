# A capture node without its source said that it was ready

Script: `hang/restart-trusts-a-capture-node-that-left-its-source-unopened`, which is its test. A model testing the operator's tools found it.

**How it showed.** One capture node's disk was nearly full. `restart` went on to a second, and the source stopped.

**Cause.** A node with a nearly full disk always said `ready`, so that `up` would end. `up` has since got an exception of its own.

**Fix.** It is ready only if it has opened every source, and each has caught up.

**A replaced test.** `CaptureSimulationTest.nodesThatStartOnFullDisks…` asserted the bug. It now asserts that such nodes aren't ready, that `up` excuses them, and that all are ready once there is room.

**Cost.** `restart` and `/readyz` now wait until there is room, or the source is dropped.
