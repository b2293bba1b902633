# A finished portal repeated its count of rows

**How it showed.** A tester executed a finished `UPDATE ... RETURNING` portal again, and got `UPDATE 1` a second time. PostgreSQL 18 says `UPDATE 0`. The same held for `INSERT` and `DELETE`.
A portal that was read in pieces ended with the whole count, where PostgreSQL gives that of the last piece. No row was written twice.

**Cause.** `Writes.result` made the tag once, from the statement's count. PostgreSQL counts the rows that each Execute sends, as Freshet did for `SELECT` and `FETCH`.

**Fix.** The tag of a write that returns rows counts those that were sent.

**Test.** "a write's tag counts the rows of each Execute" in `ProtocolTest`, which compares with PostgreSQL and failed without the fix. The script is `portal-repeats-its-count-of-rows`.

**Cost.** A client that reads such a portal in pieces has to count the rows itself, as with PostgreSQL. Nothing was timed.
