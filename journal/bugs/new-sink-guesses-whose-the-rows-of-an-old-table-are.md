# A new sink guessed wrongly whose the rows of a table of 0.4.0 were

**Found by** a model testing [the written keys](../sink-written-keys.md). `testing/bugs/lost/new-sink-deletes-a-users-row-from-a-table-of-the-last-release.py` and
`testing/bugs/hang/sink-disowns-a-row-whose-own-column-was-set-under-the-last-release.py`.

**How it showed.** A sink that was made again deleted a user's row, or stopped at one of its forerunner's.

**Cause.** Only the same sink compared the table with its view's history. A new one went by the rows' ages, which err both ways.

**Fix.** Any sink of the cluster first loads its view as it was at the table's frontier. A new one goes by that if the table has all those rows.

**What was left, until [the guard](../sink-guard.md).** Without the history, the ages still decide. Never deleting then would stop every sink that 0.4.0 had paused for long, or that is restored from its backup.

**Test.** `TableIntegrityTest.aNewSinkTellsByItsViewsHistoryWhatAnotherWroteWithoutADigest`.

**Cost.** If the new sink's view was then a part of the old one's, the rest holds it up until its user deletes that.
