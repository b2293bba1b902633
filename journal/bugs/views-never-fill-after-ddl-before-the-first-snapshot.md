# Views that never filled

**How it showed.** If a table changed before the first snapshot, no view of the source ever answered. `restored-views-over-a-changed-postgres-table-never-fill` is the same.

**Cause.** The retired definition was placed with the others, and its table had never been in the log.

**Fix.** A definition whose table has left the catalog is never ready to be placed.

**Test.** `FollowedTablesTest.aDefinitionWhoseTableHasBeenReplacedIsNeverReadyToBeFilled`.

**Cost.** None.
