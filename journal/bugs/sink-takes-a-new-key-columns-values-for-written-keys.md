# A sink took a new key column's values for keys that it wrote

**Found by** a model testing the sinks' fixes. `testing/bugs/lost/sink-takes-a-new-key-columns-values-for-written-keys.py`.

**How it showed.** A user replaced the key's column of a sink's table by one with a default. The next sink deleted the user's own row.
A test then showed the same for a new `bigserial`, and for `ALTER ... TYPE ... USING`.

**Cause.** `WrittenRows` knew the key's column by its name. [The last fix](sink-deletes-a-lookalike-of-its-row.md) doubted it only if all rows had one value and no index had it.

**Fix.** This was the third loss of its kind, so a column is now doubted until it is proved. The digest records each column's table and number, and the written keys count for that column while it keeps its type.
For any other they count only if they find as many rows as were written, one for each key, with the same sums in the columns that are left.

The same mistake was in two more places. The sum of all keys vouched for a replaced column, and a table with no digest got its written keys from the view's history or from its rows, whatever its column had become.

**Failed attempt.** At first that proof was also needed to take a table. `keepsARowThatTookAnothersPlaceWhileTheKeysColumnsChanged` then stalled at a widened key beside a deleted row.
Taking a table deletes nothing, so for that a converted column still passes.

**Rejected, on paper.** Trusting a key that only one row has: the user's row may be the only one that is left with the default. Going by the sink's index: a table with its own primary key has none.

**Test.** `TableIntegrityTest.keepsARowToWhichAChangeOfTheKeysColumnGivesAWrittenKey`, whose four cases failed before. `knowsItsRowsInAnotherColumnThatHasTheirKeys` guards the other way.

**Cost.** A table that is restored from a dump is compared with its view once. If a sink's row was also edited or deleted around a restore or a conversion of the key, the sink stops at rows that have left the view.

**Limit.** A user's row that has taken a sink's row's place, with its key and all its values that are left, passes for that row.
