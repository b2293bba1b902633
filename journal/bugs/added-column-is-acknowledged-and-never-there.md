# An added column was acknowledged and never there

**How it showed.** A tester who had not written the code added a column in a block, while another session added and dropped one. The commit succeeded,
and the column didn't exist.

**Cause.** The catalog took the change for a repeat, since the dropped column's place passed for the new one's.

**Fix.** `ALTER TABLE` also sends `RequireRevision`, which fails with `40001` if the table has been altered since. It is a change of its own, so that old logs
replay as they did.

**Test.** `AlterationTest`. Two of its three cases failed before.

**Cost.** One more kind of change. Two blocks that make the same alteration no longer both commit.
