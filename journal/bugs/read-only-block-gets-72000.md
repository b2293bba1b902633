# A read-only block gets 72000

Script: `promise/read-only-block-gets-72000-for-a-moment-that-is-gone`. Found by a model testing PostgreSQL sources.

**How it showed.** A block read a followed table after its source had taken a new snapshot. It got `72000`, where P24 promises `40001`, which clients retry.

**Cause.** Any position that the replicas no longer keep gave the error of `freshet.changes`.

**Fix.** Each reader of the replicas names its error. A transaction's moment that is gone is a conflict, for a built-in source too. It cost nothing.

**Test.** `DdlAndMomentsSimulationTest.aMomentThatItsSourceNoLongerKeepsIsAConflict`, and the script, which lets the log expire. Its first form ran a `RESYNC`, after which the moment was still kept.
