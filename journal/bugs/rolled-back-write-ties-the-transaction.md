# A write that was rolled back tied its transaction to a source

**How it showed.** After `ROLLBACK TO` had undone a transaction's only write, a write to another source got `0A000`. It was among the known issues, with no script.

**Cause.** A savepoint did not keep which source the transaction wrote to.

**Fix.** It keeps whether a write stands. If none does, the next write may take another source, and what was read of that one at its replicas is checked then. Until then the first source still checks the undone statements at the commit.

**Tests.** `TransactionsSimulationTest.aWriteThatWasRolledBackTiesTheTransactionToNoSource` and `whatWasReadOfTheNextSourceMeanwhileMustStillHold`.

**Cost.** Once another source is written, what the undone statements were told counts as any read of another source does: it takes no part in conflicts.
