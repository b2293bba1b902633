# Replacements of two plain views conflict

Script: `promise/replacements-of-two-plain-views-conflict.py`. **Found by** a model testing the fixes of swaps.

**How it showed.** Two transactions replaced different inputs of one materialized view, and 6 of 12 commits gave `40001`. On 0.4.0 none did.

**Cause.** By reading: [a commit now closes its own switch](../whole-transactions.md), and `Replacements.settle` refuses the second where it could wait.

**Fix.** A commit that meets a closing switch waits for it (`ClosingSwitches`). Drafts that another's commit has ended are prepared again. Its premises are checked as ever, so it is as if it had come later.

**Test.** `ReplacementsSimulationTest.replacementsOfTwoPlainViewsUnderOneReportTakeTurns`.

**Cost.** A view that both reach is filled again for each, and its readers may wait for the first of those fills.

## Two that one view reads itself

Script: `promise/replacements-of-two-plain-views-of-one-view-conflict`. Found by a model testing that fix: 43 of its 106 blocks still got `40001`.

**Cause.** There were two. Only a `COMMIT` waited for a closing switch, while any later statement of a block lays its DDL over the newest catalog. And two blocks that plan the same view again
each rested on its present plan, and overtook each other's drafts.

**Fix.** Planning a statement waits for the switch too, and so does replacing a plain view or function. A view that only follows is planned again from what the other has committed (`Followers`),
and a commit waits while another fills such a view. No attempt failed.

**Test.** `ReplacementsSimulationTest.soDoThoseOfTwoThatOneViewReadsItself`.

**Cost.** Such a statement waits for as long as the other's fill takes, as it would for a lock in PostgreSQL. A gateway that hears of the other's whole switch only after it has sent its own commit still gives `40001`.

## A rollback to a savepoint

Script: `promise/rollback-to-a-savepoint-conflicts-with-anothers-plain-view`. Found by a model testing that fix.

**Cause.** A rollback, and adding other DDL, laid the block's changes over the newest catalog with no wait for the switch.

**Fix.** A rollback builds the remaining DDL aside before it undoes anything, so it can wait and try again. A statement waits once it is bound, and is added to the very catalog that it waited for.
Only to wait first was rejected: another thread can bring a newer catalog at any time.

**Test.** `ReplacementsSimulationTest.aRollbackToASavepointWaitsForTheOthersSwitchToo`. Only the script has the race of a statement.

**Cost.** Such a rollback can time out. The block is then failed, and may roll back again.
