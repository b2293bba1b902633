# Views that stalled when another table was freed

**How it showed.** Half a minute after a table was dropped or copied afresh, the views over other tables stopped for good. `recopied-postgres-table-stalls-its-group` is the same.

**Cause.** A run kept selecting the tables of its dropped views. The source freed the old copy, and its replicas then refused the whole stream.

**Fix.** Every range hears of dropped views, and its gate asks again without the tables that only they read. That happens between two reads, and the dataflow evicts those views before its next pass. If a read that has
begun stalls meanwhile, the run is rebuilt.

**Test.** `PostgresChangesTest.aViewGoesOnAfterTheTableOfADroppedNeighbourIsFreed`.

**Cost.** A range reconnects to its replica when a table's last view leaves its group.

Considered and not built: keeping a freed table as an empty one. A query that resumed on it would have ended early in silence.
