# A replacement did not switch beside a busy reader

**How it showed.** In one run of three, `ReplaceViewTest` timed out replacing a view while another client ran read-only transactions in a loop, on an idle source.

**Cause, by reading.** The nodes' logs were not kept, and it was not reproduced. On an idle source each such transaction makes a moment, and a run lets those gather for
an interval before it steps. But a new run counts as ready only with at most four moments left, and level with its holder. A standby that waits like that can miss this for good.

**Fix.** Only a run that is ready lets them gather. One that is catching up takes each at once, as in 0.3.0.

**Test.** `CopiedRunsSimulationTest#aNewRunGetsLevelBesideBusyReaders`. Without the fix, its groups don't settle in time, which bears the reading out.
