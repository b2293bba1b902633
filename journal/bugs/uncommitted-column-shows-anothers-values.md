# An uncommitted column shows the values of another

Script: `wrong/uncommitted-column-shows-another-columns-values`. A model testing the fix of [rolled-back columns](rolled-back-column-stays-at-the-source.md) found it.

**How it showed.** Two sessions added different columns to one table. The one that was still open, on a gateway that had yet to hear of the other's commit, read the other column's values as its own, or their bytes as its own type.

**Cause.** Both columns had one place in the row, and the scan read stored rows by the uncommitted definition.

**Fix.** A transaction can't write a table that it alters, so every row has its new column's backfill. A query now reads the table as it is committed, and takes that constant (`Stored.inPlaceOf`). No uncommitted column reaches a primary or a replica.
Comparing definitions at the source would have missed reads at replicas. Its own check of indexes stays, for gateways of 0.5.0 during an upgrade.

**Test.** `DdlAndWritesSimulationTest.anUncommittedColumnShowsNoValueOfAnotherInItsPlace`.
