# A long serializable block read a column or table that was made again

**How it showed.** After ten reads, a block got 1 and then 2 from one query, around DDL that dropped the column and added it again. It stored both in another source, and committed. So it went for an empty table that was made again with a row.
A tester who had not written the code found it, with no fault.

**Cause.** A short transaction is run again with each request, which notices a drop. From eight steps on the primary keeps its workspace, which only changes of rows spoil. Its past was compared with DDL only at a commit, and a source that is only read gets none.

**Fix.** The primary also makes that check before it answers a read. Nothing that is logged has changed. No attempt failed.
A gateway may have the new catalog before the primary hears of the drop. For that time a repeatable transaction [remembers what its names meant](read-only-transaction-reads-a-new-column-with-two-defaults.md).

**Rejected.** The gateway's memory of names alone. It lets a block read a dropped table and then one that replaced it under another name.

**Test.** `DdlAndMomentsSimulationTest.aLongBlockDoesNotReadOnPastADropOfWhatItRead`, seen failing without the fix, and `wrong/long-serializable-block-reads-a-remade-column-or-table`. No test holds back the news of a drop.

**Cost.** A read in a long transaction looks up the definition of each table that it has used. That was not timed.

**A bug that this caused.** Another tester found that a long `READ COMMITTED` block that only reads now got `40001` after another client dropped a column that it had read (`long-read-committed-block-that-only-reads-conflicts-with-a-drop`).
The gateway gave up such a block's earlier reads after a change of rows, but not after DDL, since it couldn't tell whose plan had been refused. It now tries the read alone, and gives the earlier ones up if that works.
The block still can't write to that source. `aBlockThatSeesTheLatestReadsOnPastADropButDoesNotWrite` shows it.
