# Controller voters differed after an upgrade

**How it showed.** With `75585653`, which was never released, the first `ALTER TABLE` after an upgrade ended a voter at every start.

**Cause.** Voters take checkpoints at different points. One that replayed an old command gave the table a version, and one that converted a checkpoint had none. A delta puts an entry at its place among those of its kind, and that place didn't exist on the second.

**Fix.** Replaying an old command keeps only the kinds of entry that old checkpoints can hold, whatever kinds are added later. Putting the entry at the end instead would have hidden the difference, and left the voters with different versions.

**Test.** `EarlierLogsTest`, and `testing/bugs/crash/voters-differ-after-an-upgrade.py`.
