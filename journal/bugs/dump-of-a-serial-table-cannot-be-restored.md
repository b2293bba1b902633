# A dump of a table with a serial key could not be restored

**How it showed.** A model testing the tools loaded what `pg_dump --schema-only` wrote into PostgreSQL, which refused the table.

**Cause.** The key's default named a sequence that the catalogs didn't list.

**Fix.** `pg_class`, `pg_sequence` and `pg_depend` have it (`Sequence`), under another name if its own is taken. It still can't be called or set.

**Test.** `ToolsTest.aDumpOfSerialKeysNumbersRowsInPostgres`. **Cost.** `\d` lists those sequences, as in PostgreSQL.

A model testing that fix found the sequence in neither `pg_sequences` nor `information_schema.sequences` (`sql/pg-sequences-lacks-a-serial-keys-sequence`). Those are not derived from `pg_class`, and had been overlooked.
Both list it now, with no `last_value`. **Test.** `SerialKeysSimulationTest.theViewsOfSequencesListAKeysSequence`.
