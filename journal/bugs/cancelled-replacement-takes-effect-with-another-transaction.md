# A transaction saw, and copied, another's pending replacement

Scripts: `wrong/cancelled-replacement-takes-effect-with-another-transaction` and `wrong/transaction-reads-a-replacement-that-never-takes-over`. Found by a tester.

**How it showed.** One session's replacement was pending, and later timed out. Another replaced a dependent in a block. It read the pending definition's rows and stored them, or, if it made its views again, committed that definition.

**Cause.** `Catalog.preview` promoted every draft of a switch, whoever had asked for it.

**Fix.** In a shared switch, the preview derives drafts from the transaction's own requests alone. If those can't do without the others, it has them all as before, and is marked. Reading a changed view then gives `40001`,
and so does the commit after more DDL. Making views again under another's request that reads them gives `40001` too. Previews are never stored. No attempt failed.

**Test.** In `ReplacementsSimulationTest`, these were seen failing without the fix: `aMigrationDoesNotCopyAPendingReplacementOfItsInput`, `aMigrationConflictsWithAPendingReplacementThatWouldReadIt`,
`aTransactionSeesOnlyItsOwnReplacements` and `aTransactionThatNeedsAPendingReplacementCannotUseIt`.

**Cost.** Drafts are derived twice more for each preview of a shared switch. Not timed.

What this left was [fixed later](replacements-fail-for-their-neighbours.md).
