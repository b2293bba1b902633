# Capture nodes that forget

**How it showed.** After all three came back empty, every row was in every view twice, and `RESYNC` did not mend that.

**Cause.** A snapshot is logged as its difference from the log's rows, under the old table ids. That is the views' difference only if they have the log's rows. The same holds when
the nodes come back on old folders.

**Fix.** A snapshot first compares the log with what the controller knows: the furthest logged position, and the revision of the source's tables. If the log is behind in either, its tables
are forgotten and all get new ids, so every view is planned and filled again. A ledger also says by which rules its copies were taken. Those of the first two releases get new ids in the same way, since
their bugs may have left those wrong.

**Test.** `PostgresHistoriesTest.viewsAreFilledAgainWhenAllCaptureNodesComeBackOldOrEmpty`, `LedgerTest` and `PostgresUpgradeTest`.

**Cost.** An upgrade takes one new snapshot of each source, and holds both copies until the old views are retired. The ledger has one more stored field.
