# Replacements of two plain views conflict

Open. Script: `promise/replacements-of-two-plain-views-conflict.py`. **Found by** a model testing the fixes of swaps.

**How it showed.** Two transactions replaced different inputs of one materialized view, and 6 of 12 commits gave `40001`. On 0.4.0 none did.

**Cause.** By reading: [a commit now closes its own switch](../whole-transactions.md), and `Replacements.settle` refuses the second where it could wait.

No fix has been tried.
