# A restore that was interrupted at its end was refused without advice

**Found by** a model testing the operator's tools.

**How it showed.** `restore --new-history` was ended while its gateways started. The same command then said that the folder exists, and not that it was whole.

**Cause.** The mark of an unfinished restore goes before the gateways start, since clients may commit from then on, and a second run deletes whatever is beside the mark.

**Fix.** The refusal says what is left to do. Keeping the mark longer would lose those commits. Finishing unasked would report success for a folder that was restored from another backup.

**Test.** `UnfinishedMarkTest.aRestoreThatHadOnlyItsGatewaysLeftToStartSaysSo`, and `promise/restore-that-is-interrupted-late-cannot-be-run-again.py`.
