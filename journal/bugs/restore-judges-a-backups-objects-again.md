# Backups succeeded, and could never be restored

**Found by** a model testing the operator's tools.

**How it showed.** `restore --new-history` ended with `relation "m" does not exist` or `relation "recent" already exists`, and gave none of the backup's rows. It took a view with an unused `WITH` query over a plain view that was built
on it, or a migration that had timed out and left a cycle, or a view named `"reports.recent"` beside an older index `recent` in the schema `reports`.

**Cause.** The restore made each object again under the rules for new ones, in an order of its own. That order followed the names in views' texts, round a circle if there was one. And the rule for names is not symmetric.

**Fix.** The controller installs a backup's objects with no rule at all (`Restoration`), and views come in the catalog's own order. Backups that were already taken now restore.

**Options left.** Mending the order and the rule would have left the kind: any rule that is added later, or that depends on order, can refuse an old backup. A trial restore in `backup` would find such a catalog, but leave its owner with no backup.

**Test.** `CatalogTest.aRestoreTakesWhatTheRulesAcceptedInAnotherOrder`, which also shows that the rules refuse, and `RepairTest.aNewHistoryIsWholeOrDoesNotServe`. The three scripts `lost/backup-*-cannot-be-restored.py` that the tester wrote failed before.

**Cost.** None. The restore still finishes a backup's pending switches by the live rules.
