# Thirty indexes on one view killed the gateways

Script: `crash/indexes-of-one-view-kill-the-gateways`. Found by a model testing limits.

**How it showed.** Each gateway that read a view of 50 MB ended with `OutOfMemoryError`.

**Cause.** A job reserved memory for a run's rows, and then gave each of its indexes the whole allowance.

**Fix.** The rows and indexes of a run share one allowance, and those past it go to files. Indexes count in the reservation, and as soon as they are made.

**Test.** `ViewContentsTest.manyIndexesOfOneViewStayNearTheLimitWhileTheyAreBuilt`.

**Cost.** The indexes of a run near the limit go to files sooner. That was not timed.
