# A step of expiry ended every voter

Scripts, in `crash/`: `expiry-of-wide-rows-kills-every-voter`, `rollup-that-passes-a-limit-kills-every-voter` and `expiry-fills-nearly-full-disks`. A model testing the core found them.

**How it showed.** Each voter ended as soon as it led: on 40 rows of 4 MB that were due together, on a rollup whose values passed a limit, and on nearly full disks.

**Cause.** A step is a commit that no statement makes, so it had none of a statement's bounds.

**Fix.** A step ends at the first row that fills it. Rollups compute within an allowance and an effort, and a step that passes either is halved. One stored row or bundle that still passes them is [computed on another thread](costly-stuck-rows-hold-their-source.md), and counts as stuck if it passes far wider bounds there.
Expiry waits while the leader's disk has under half its reserve.

Running a step as an ordinary job would give it all those bounds at once, and take costly rollups off the loop. Capture shares the code and has no jobs, so that was not tried.

**Cost.** A row whose rollup needs several seconds now stays. A follower's disk that is much fuller than the leader's can still fill.

**Tests.** `ExpirerTest.aStepEndsAtTheFirstRowThatFillsIt`, `ExpirySimulationTest.rowsThatTogetherPassALimitGoInSmallerSteps`, and the third script.
