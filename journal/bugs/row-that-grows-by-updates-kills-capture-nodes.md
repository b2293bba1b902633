# A row that grew a column at a time

**How it showed.** All three capture nodes died of memory, at every start.

**Cause.** The limit of 16 MB counted only the values that an update sent.

**Fix.** The voters count the whole row, and refuse the longest values that were sent until it fits. Commands are cut by the sum of each column's widest value. Old log entries are applied by the same rule, so that nodes which were
dying can start. Voters may then differ in such a row, but the upgrade replaces every table before anything more is logged.

**Test.** `PostgresChangesTest.theLimitOnARowCountsTheValuesThatAnUpdateLeavesAlone`.

**Cost.** A comparison for each value.

## Nodes that the release had broken

The developer broke a cluster with 6086a119 and started it with this build (`capture-nodes-that-a-release-broke-cannot-start`). It started once. The second time a node died of memory again: its checkpoint had a row of about 100 MB, which its replica
copied from the leader. Such rows are now cut down when a checkpoint is loaded, and the entries that have them are dropped. `CapturedTablesTest` shows it.
