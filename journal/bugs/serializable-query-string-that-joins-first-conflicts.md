# A serializable query string that took its moment first always conflicted

**How it showed.** A query string or pipeline gave `40001` after all 20 tries while others kept updating a row. One joined the row, read it alone and then wrote (`serializable-query-string-that-joins-first-conflicts`).
Another read a view, and then updated the row from another source (`serializable-query-string-that-reads-a-view-first-conflicts`). A tester who had not written the code found both, with no fault.
The first came with [the fix that keeps a block to one state](serializable-block-reads-a-row-in-two-states.md), and the second is older.

**Cause.** The first statement fixes the block's moment. A later read at the primary must have held there too. A try that insists holds rows still only from its first read of them at the primary, which came after the moment every time.

**Fix.** `ContestedReads`. When `PrimaryAtMoment` finds a change, the session remembers those reads until the transaction is answered. A try that insists sends them to their primaries before it takes its moment, and nobody sees their answers.
They can only add conflicts, and every check is still made. No attempt failed.

**Rejected.** Aiming the next try at the source that conflicted. That doesn't help if the first statement reads no table of it.

**Test.** Four cases of `MixedReadsSimulationTest.aQueryStringCommitsThoughItsRowsKeepChanging`, seen failing without the fix, and the two scripts in `promise`.

**Cost.** From its third try, such a transaction makes one more request of each contested source, and holds the writers of those rows up from before its moment. It was not timed.

**Not covered.** Each try learns only of the reads up to its first conflict, and 1 MB of them is kept (about 1,000). So a string with some twenty statements that each read other busy rows can still use up its tries.
So can one whose keys differ with each try, and one whose reads of a source `MixedReads` doesn't list: over 4 MB of them, or after writes there that were rolled back. These follow from the code, and were not run.
