# A replacement that was given up left the rest of its transaction

Scripts: `lost/cancelled-replacement-commits-its-transactions-rows`, found by a model testing writes, and `lost/backup-has-a-migrations-row-without-its-replacement`, found by a model testing
the operator's tools.

**How it showed.** A migration replaced a view and recorded itself. Its `COMMIT` was cancelled during the fill and gave `57014`, but the record stayed. A backup taken during the fill had the record and the old
definition. The manual admitted the same for other DDL, with `40003`.

**Cause.** The catalog's entry committed rows and DDL, and only asked for the replacement, which could be given up later.

**Fix.** [The fill comes first, and the commit closes the switch](../whole-transactions.md).

**A wrong guess.** I first meant only to make the request irrevocable. The script reads the record and the view right after the cancel, and reading it again showed that this would still be half a transaction.

**Tests.** `MigrationRecordsSimulationTest.rowsDefinitionsAndReplacementsTakeEffectTogetherOrNotAtAll`, and four cases of `ReplacementsSimulationTest`. Three tests had held the half-committed outcome to be right, and now expect nothing
to be left.

**Cost.** See the page of the design.
