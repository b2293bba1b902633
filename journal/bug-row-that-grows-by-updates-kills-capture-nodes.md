# A row that grew a column at a time

**How it showed.** All three capture nodes died of memory, at every start.

**Cause.** The limit of 16 MB counted only the values that an update sent.

**Fix.** The voters count the whole row, and refuse the longest values that were sent until it fits. Commands are cut by the sum of each column's widest value. Old log entries are applied by the same rule, so that nodes which were
dying can start. Voters may then differ in such a row, but the upgrade replaces every table before anything more is logged.

**Test.** `PostgresChangesTest.theLimitOnARowCountsTheValuesThatAnUpdateLeavesAlone`.

**Cost.** A comparison for each value.
