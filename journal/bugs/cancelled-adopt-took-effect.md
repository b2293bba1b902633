# An `ADOPT` that failed adopted the table

Script: `lost/cancelled-adopt-lets-a-later-sink-delete-a-users-rows`. Found by a model testing the sinks.

**How it showed.** `ADOPT` was cancelled with `57014`. A later plain `CREATE SINK` deleted 999 of the user's 1,000 rows.

**Cause.** The statement recorded the rows as a sink's in the target, before and apart from its change of the catalog.

**Fix.** The statement only leaves a note in the target: a digest of the rows, and the epoch that it means the sink to have. The first claim in that epoch makes the records, and voids the note in the same transaction.
A statement that fails starts no such epoch. Adoptions get odd epochs and plain starts even ones, so that no later `START` gets it by chance behind a wrong clock.

**Not chosen.** A flag in the catalog's sink. "The first claim of the epoch" can then be told only from the target's progress, so a progress that was lost months later would adopt whatever the table had by then.

**Test.** `UsersRowsTest.anAdoptionThatFailsLeavesTheRowsTheUsers`, which also loses the progress afterwards.

**Cost.** One more reading of the table. A `STOP` that comes before the claim takes the adoption back.
