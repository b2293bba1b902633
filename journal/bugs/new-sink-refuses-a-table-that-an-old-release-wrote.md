# A new sink refused a table that 0.4.0 had written

**Found by** a model testing [the surveys](../sink-surveys.md), which caused it. `testing/bugs/promise/new-sink-refuses-a-table-that-an-old-release-wrote.py`.

**How it showed.** After `VACUUM FULL`, a wider type, or an update of the user's own column, `CREATE SINK` said that no sink had written the rows.

**Cause.** Without a digest, the statement went by storage and age alone. Neither tells such care from a refill.

**Fix.** Where ages don't tell, the statement leaves it to the load, which has the view. That goes on if some row is as a sink left it, or as the view has it.

**Test.** `TableIntegrityTest.aNewSinkTakesATendedTableThatHasNoDigest`.

**Cost.** Such a table that was refilled is refused in `waiting_for`, and not by the statement. A row that was renewed and has since left the view holds the sink up until its user deletes it.
