# A sink deleted a row whose key only changed its case

Script: `lost/sink-deletes-a-row-whose-key-only-changes-its-case`. Found by a model testing the sinks.

**How it showed.** After `UPDATE users SET email = lower(email)` on a `citext` key, the sink's table had lost the user's own columns, and a cascade had deleted the user's orders.

**Cause.** The sink tells such keys apart by their bytes, so it sent a delete and an insert for what the table takes for one key.

**Fix.** Where a table's equality may be coarser than the sink's, the server pairs a transaction's deletes with its inserts, through the row that both find, and each pair is an update.
That holds for any type that Freshet has only as text, and for a collation that is not deterministic, also if only the table has it.
The test found a second way to the same loss: with `citext` in a schema outside the search path, `=` silently compared texts, in loads too. Statements now name the operator of the type's index.

**Not chosen.** Folding case in the sink, which can't know a server's locale or an extension's types. Loading the whole view at each such change.

**Test.** `UsersRowsTest.aKeyThatOnlyChangesItsSpellingIsUpdated`.

**Cost.** For such a table only, one more query in a transaction that both deletes and inserts, and one of over 5,000 rows is staged first.
