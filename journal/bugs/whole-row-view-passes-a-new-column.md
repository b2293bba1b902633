# A view of whole rows passed a new column

**How it showed.** `to_jsonb(t)` lacked a column at a frontier past its `ADD COLUMN`.

**Cause.** Such views were planned again only by a later background check. The source's own check, which the frontier waits for, looked only at the columns that a view read.

**Fix.** `FollowedTables.isStale` includes them. The catalog applies that rule too, so at first it would have refused an earlier release's log entries when they were replayed.
It now holds only for tables that this release has described, which say so in a stored field.

**Test.** `PostgresChangesTest.aViewOfWholeRowsHasTheirColumnsAtEveryFrontier`.

**Cost.** A view that makes JSON of any row, or counts rows as values, waits for a new fill when one of its tables gains, loses or renames a column.
