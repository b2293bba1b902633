# A repeatable block read a view and a table at two times

Known since [an earlier fix](serializable-block-reads-a-row-in-two-states.md) accepted it, and listed by a model reading the journal.

**How it showed.** Above `READ COMMITTED`, a view was read at the block's moment and a table at the present, and two sources each at their own present. A block could compute with both, and store the result.

**Cause.** `MixedReads` compared a source's answers only with that source's own, and left out the one that the block writes to.

**Fix.** It covers all of a block's reads. Once a view or a followed table has been read, every primary's answers must have held at the moment. Otherwise it also does that all answers hold still, which each other source is asked after a read.

**What it doesn't cover.** With no moment, a row that changes and changes back between two checks goes unnoticed. A write's own look at a row, as in `SET n = n + 1`, is of the present. To refuse that for any row that has changed since the moment, as PostgreSQL does, would make
query strings on a busy row conflict for ever, against their promise. And reads of other sources take no part in the commit, which would need a commit across sources.

**Tests.** `MixedReadsSimulationTest.aTableIsNotShownAheadOfAView` and `neitherAViewNorAnotherSourceIsShownAheadOfATable`. `aRowThatHasChangedBackIsNotShownInBetween` had relied on reading a view after its row changed, which is now the conflict, so it changes the row back while that read waits.

**Cost.** Such blocks get `40001` where a row that they read has changed since their moment, and make two more requests for each read of a table. Not timed.
