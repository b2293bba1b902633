# A false stop just after a snapshot

**How it showed.** A standby stuck just after the first snapshot, and was replaced. The source stopped, saying that the server had restarted.

**Cause.** The new standby could be proved only by its primary. That had no commit to show yet, and its run counted as seen only once the stream had passed it.

**Fix.** A snapshot whose position has passed every server notes their runs, by the rule that the stream uses.

**Test.** `PostgresHistoriesTest.aStandbyThatIsLostJustAfterTheFirstSnapshotCanBeReplaced`.

**Cost.** None.
