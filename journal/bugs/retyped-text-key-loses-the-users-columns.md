# A key of text that gets another type loses the user's columns

Script: `lost/text-key-that-becomes-a-uuid-loses-the-users-columns`. Found by a model testing the fixes.

**How it showed.** A sink's key was text: uuids in capitals, or numbers with leading zeros. A migration upstream cast it to `uuid` or `bigint`. The sink deleted every row and inserted it again,
so a column that the user had added lost all its values. 0.5.0 has it too.

**Cause, by reading.** `ColumnTypes.widened` alters no column of text, since that holds every value. But the keys' texts change with their type, so the load finds none of them again.

**Fix.** None yet.
