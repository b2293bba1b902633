# A key that was added later dropped rows before it

Script: `sql/key-that-is-added-later-drops-rows-before-it`. Found by a model testing writes.

**How it showed.** Between `CREATE TABLE` without a key and its `ADD PRIMARY KEY`, `ON CONFLICT DO NOTHING` dropped a row, and a plain insert named a constraint that didn't exist.

**Cause.** The first column serves as the key from the start, and everything went by it.

**Fix.** Until the key is added, `ON CONFLICT` has nothing to conflict on, as in PostgreSQL, and `GROUP BY` can't lean on it. Two rows that are equal in that column are refused with `0A000`.

**Why not store them.** A source keeps a table's rows, and a transaction's changes, by key. It would need a second layout, and to rebuild the table at `ADD PRIMARY KEY`, for rows that must be gone again by then. That was not built.

**Test.** Three cases of `MigrationRecordsSimulationTest.whatIsRefusedLeavesNothing`. **Cost.** Duplicates that are still there at `ADD PRIMARY KEY` give `0A000` earlier, where PostgreSQL gives `23505`.
