# A trade of unique values stalled under foreign keys that it didn't concern

**Found by** a model testing the sinks, for a partitioned table's key, and by the developer's reading for the others. `testing/bugs/hang/trade-stalls-under-foreign-keys-that-it-does-not-concern.py`.

**How it showed.** Two rows traded a unique value, and the sink stood still. A foreign key referred to that column, and was a partitioned table's, `NOT VALID`, or had an `ON UPDATE` action.

**Cause.** To rebuild the index, the sink drops the keys that rest on it. It knew only plain keys, and took a partition's share of one for something else.

**Fix.** A partition's share goes and comes with its parent. A key that would act, or that isn't checked again, is dropped too, and a guard then requires that none of its rows refers to a value that changes.

**Rejected, on paper.** Carrying out the cascade in the key's place. Two like keys on one column would swap the user's rows twice, in silence. So a trade that such a row refers to still holds the sink up.
No single `UPDATE` could make it either.

**Test.** `TableIntegrityTest.letsRowsTradeValuesUnderEveryForeignKeyThatHasNothingToDo`.

**Cost.** A partition's share of a key gets its parent's name, and loses its comment.
