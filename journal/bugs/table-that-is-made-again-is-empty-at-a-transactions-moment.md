# A table that was made again was empty at a transaction's moment

**How it showed.** `BEGIN READ ONLY` counted 5 rows, and then 0 after another transaction had dropped the table, made it again and filled it. A serializable block archived nothing. A tester who had not written the code found it,
and saw the same in probes with a PostgreSQL source that was made again, and with a column that took another's name.

**Cause.** Only views were named as of the moment. A table's name gave the newest table, which was read from before it had its rows.

**Fix.** A snapshot keeps the catalog that the gateway had when it asked for the moment. A table that had not its name there gives `40001`, as does a column whose name meant another. If nothing has been read yet, a later moment is taken.

**Test.** `DdlAndMomentsSimulationTest`, seen failing without the fix, and `wrong/table-that-is-made-again-is-empty-at-a-transactions-moment`, which passes. The tester's probes with PostgreSQL were not run again.

**Cost.** A table that is merely new gives `40001` too, where PostgreSQL shows it empty: a gateway can't tell it from one that its transaction has read under an older id. An open transaction holds one more catalog.
