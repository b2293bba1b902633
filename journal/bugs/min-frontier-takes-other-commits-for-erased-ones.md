# After a whole cluster is put back, other commits satisfy an erased position (open)

**How it showed.** A model trying suspected bugs kept a `freshet.last_commit`, put back an older copy of the cluster's folder, and committed again. A read under that `freshet.min_frontier` lacked its row.

**Cause.** `a:2` is the same text in both histories, so no check of it can tell them apart. The text has to change.

**Looked into, and not built.**

- Adding the era's label, as views' frontiers have it. It would be missing until the first whole restart, so a snapshot of a running cluster would pass. A gateway takes commits before it hears of a new era, and an era ends at its last moment, not its last commit.
  So good positions would be refused after ordinary restarts.
- Skipping positions at every whole restart. Positions have no gaps, and readers of `freshet.changes` rely on that.
- Adding the bookmark that each answer already has, and asking the source whether its log leads through it. That is exact. It needs a new call to sources, and changes the form of every `freshet.last_commit`, which programs take apart.

**Test.** [`min-frontier-takes-other-commits-for-erased-ones`](../../testing/bugs/wrong/min-frontier-takes-other-commits-for-erased-ones.py) still shows it.
