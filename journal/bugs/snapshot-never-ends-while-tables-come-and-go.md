# A snapshot never ended while tables came and went

**Found by** CI, on a machine so busy that a test's DDL began before its source's first snapshot had ended. `hang/snapshot-never-ends-while-tables-come-and-go` shows it.

**How it showed.** A calm table's view waited, with "the first snapshot is 100% done".

**A wrong guess.** We first suspected the new sizing of chunks, which had just landed.

**Cause.** A snapshot ended only when every table's copy was whole at once. Each new table or partition starts another. Outside a snapshot such a table is set aside, but within one nothing was.

**Fix.** A snapshot waits for four rounds of copies: its own, those that began meanwhile, and so on. Then it sets aside the tables that are left, and ends for the others.

**Bugs of the first try.** Setting a table aside deleted the rows of the parts that were being copied. A snapshot has no copy for a partition that went before it began, so its rows stayed. The test caught that, and such a table is now emptied whole. And a parent whose children come and go keeps one copy, whose chunks are all dropped, so the first round never ended. A restless table is now in no round.

The test also found that `CREATE SOURCE` took a table that had just been dropped for one that it may not read. `has_table_privilege` gives null for it.

**Weighed and dropped.** A limit of time would also give up on a big table that is rewritten once, and that is copied faster within a snapshot.

**Test.** `PostgresMembersTest.norDoTheyKeepASnapshotFromEnding`.

**Cost.** The views of a table that is set aside are filled again. That needs cluster version 6.
