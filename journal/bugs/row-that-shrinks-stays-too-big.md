# A row that had shrunk stayed too big

**How it showed.** A tester who had not written the code had a row with two values of 10 MB, so the second was refused. It stayed refused after the first was shortened.

**Cause.** The update doesn't send a long value that it leaves alone.

**Fix.** A refusal says how long its value is. When an update makes room for that, the table is copied afresh. To copy whenever such a row shrinks would never end for one whose value is too long by itself.

**Test.** `PostgresChangesTest.theLimitOnARowCountsTheValuesThatAnUpdateLeavesAlone`.

**Cost.** A second walk over a row whose update left a long value alone. A value that came in a message of over 32 MB and was skipped unread has no length, and must be written again.
