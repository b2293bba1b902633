# A column that was rolled back stays at the source

Scripts: `wrong/rolled-back-column-hides-rows-from-ranges` and `promise/rolled-back-column-makes-a-serial-table-refuse-every-insert`. A model testing the core found them.

**How it showed.** A transaction added a column, searched a range of it twice, and rolled back. Ranges over the next column to be added then missed nearly all rows, in reads, writes and expiry, or ended the primary.
In the second script, the source logged a `NOT NULL` column that the catalog never had, and refused every insert.

**Cause.** A transaction's reads carry its uncommitted definition to the primary, which made two lasting things from it. One was an index, found again by its column's place alone. The other was the logged definition,
taken from the last statement even if that was undone, whenever an undone insert had used a serial number.

**Fix.** A statement starts or uses an index on an added column only if the source's own definition has the same type and backfill there (`TableWork.isShared`). That also stops an uncommitted column from using the index of another
that was committed in its place. The source learns a definition only from statements that were not undone. If there are none, and it knows none, it logs a tentative one, which the next write replaces.

| option | why not |
| --- | --- |
| Mark uncommitted definitions in the message | It needs a new cluster version, and the primary can tell without. |
| Refuse any statement whose added column differs from the source's | A source that 0.5.0 taught a wrong definition would refuse the real column for good. |

**Left.** A definition that 0.5.0 logged wrongly stays until the table has been altered further.

**Tests.** In `DdlAndWritesSimulationTest`: `aColumnThatIsRolledBackLeavesNoIndex`, `anUncommittedColumnUsesNoIndexOfAnotherInItsPlace` and `aColumnThatIsRolledBackToASavepointNeverReachesTheSource`.
