# Replacements of two plain views conflict

Script: `promise/replacements-of-two-plain-views-conflict.py`. **Found by** a model testing the fixes of swaps.

**How it showed.** Two transactions replaced different inputs of one materialized view, and 6 of 12 commits gave `40001`. On 0.4.0 none did.

**Cause.** By reading: [a commit now closes its own switch](../whole-transactions.md), and `Replacements.settle` refuses the second where it could wait.

**Fix.** A commit that meets a closing switch waits for it (`ClosingSwitches`). Drafts that another's commit has ended are prepared again. Its premises are checked as ever, so it is as if it had come later.

**Test.** `ReplacementsSimulationTest.replacementsOfTwoPlainViewsUnderOneReportTakeTurns`.

**Cost.** A view that both reach is filled again for each, and its readers may wait for the first of those fills.
