# Two keys that can't be held crash a fused join

Script: `crash/two-keys-that-cannot-be-held-crash-a-fused-join`. A model testing SQL and the dataflow found it.

**How it showed.** Two followed rows with unreadable keys crashed every run of a view that joins their table with an aggregate, where the view should fail with the column's error.

**Cause.** Such a key is an ERROR value that names only the column, so the two rows have one key. A fused join keeps one row for each key, and checks that.

**Fix.** It passes over rows of its unique side whose key has an ERROR. The table's sentry fails the view for as long as they are there, so no answer lacks them.
Putting the bad bytes in the error would have made the keys differ, but stored ones and Kafka's tied keys would still have been equal.

**Test.** `ScaleTest.keysThatCannotBeHeldAreOneErrorAndEndNoFusedJoin`.
