# A false stop just after a snapshot

**How it showed.** A standby stuck just after the first snapshot, and was replaced. The source stopped, saying that the server had restarted.

**Cause.** The new standby could be proved only by its primary. That had no commit to show yet, and its run counted as seen only once the stream had passed it.

**Fix.** A snapshot whose position has passed every server notes their runs, by the rule that the stream uses.

**Test.** `PostgresHistoriesTest.aStandbyThatIsLostJustAfterTheFirstSnapshotCanBeReplaced`. With the fix taken out its read times out.

**Cost.** None.

## If the primary restarts too

By reading, the developer found that the rule still failed when the primary restarted beside a stuck standby, as no stream passes its new run. In a test the source never went on. Runs are now
[compared by their logs](recycled-promotion-mixes-two-histories.md), which needs no progress. The test is `PostgresHistoriesTest.aStandbyThatSticksAfterTheFirstSnapshotCanBeReplacedAfterItsPrimaryHasRestarted`.
