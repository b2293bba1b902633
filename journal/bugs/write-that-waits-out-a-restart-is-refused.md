# A write that waits out a restart is refused

Script: `promise/write-that-waits-out-a-restart-is-refused`. Found by a model testing the core. It is a regression of [the fix for late writes](pipelined-write-lands-after-its-client-has-gone.md), and was never released.

**How it showed.** The only write to a source whose voters were restarting got `57P03`.

**Cause.** A voter read the times of its log's files after it had opened them, which truncates the last. So every commit seemed to have been made at the restart. The simulated disk didn't date a truncation.

**Fix.** It reads them first. After two restarts in a row, the log still seems as new as the first.

**Test.** `MuteProxySimulationTest.writesOutlastAnOutageOfTheirSource`, now that the simulated disk dates truncations.
