# A read-only transaction read a new column with two defaults

**How it showed.** A column was added after a transaction's moment, and read. It was dropped and added again with another default, and the transaction got 1 and then 2.
A tester who had not written the code found it, with no fault.

**Cause.** Names were compared only with the catalog from before the moment, where both columns were merely new.

**Fix.** `ReadNames`. A repeatable transaction remembers which table and column each name meant when it first read it, at its moment or at a primary. Another meaning gives `40001`, unless the transaction has made it itself. No attempt failed.

**Rejected.** Refusing every column that is newer than the moment. That is answered rightly, as in PostgreSQL.

**Test.** `DdlAndMomentsSimulationTest.aNewColumnThatWasMadeAgainIsAConflict`, seen failing without the fix, and `wrong/read-only-transaction-reads-a-new-column-with-two-defaults`. `whatABlockItselfMakesAgainIsNoConflict` guards the exemption.

**Cost.** An entry of a map for each table and column that a repeatable transaction reads. It was not timed.
