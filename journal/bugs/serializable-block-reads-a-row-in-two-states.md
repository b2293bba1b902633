# A serializable block read one row in two states

**How it showed.** A block read a row alone and then in a join, and got 0 and 1. The other way round it got 1, 2 and 1, and a block committed a total of 110 that had been 100 at every position.
A tester who had not written the code found it, with no fault.

**Cause.** Tables of one source are read at its primary, which checks only its own earlier answers. A join is read at the replicas, at the block's moment, and those reads were checked only before a write to their source.

**Fix.** `MixedReads`. Once a block above `READ COMMITTED` has read a source in both ways, each statement that reads it needs one of two proofs before it answers, and otherwise gives `40001`.

1. The primary's answers held at the moment. `PrimaryAtMoment` shows that from the log, and the names must have meant the same there.
2. The replicas' answers hold still. `ReplicaReads` has the primary repeat them, as before a write, and it watches them from then on.

Only the second is tried after 4 MB of remembered reads (about 4,000), or after writes to the source that were rolled back. A read at the replicas is now noted only once its moment is final.

**Rejected.** The second proof alone would refuse a join of a busy table just because the block had read a quiet one. Asking the primary only for its own answers misses a row that changed and changed back around the moment,
and a moment from before those answers. Reading everything at the moment [breaks P25](transactions-that-read-first-conflict.md).

**Test.** `MixedReadsSimulationTest`, of which eight cases were seen failing without the fix (the one with many reads in a shorter form), and `wrong/serializable-block-reads-a-row-in-two-states`.

**Cost.** A block that reads a source in one way makes no more requests. One that mixes them makes two more for a statement, and reads the log if a table may have changed. It was not timed.
Two sources that are each read alone are still read at two different times, and a view is still at the moment while a table alone is at the present, as the manual says.
