# A frontier of PostgreSQL's positions names no history

**How it showed.** Two testers who had not written the code found three cases.

1. After `restore --new-history`, `AFTER ''` resumed a view of constants that had been replaced since the backup.
2. With the old cluster still running beside the new one, and a view replaced in only one, a subscriber that moved between them was resumed, and its sum was wrong (both in `new-history-resumes-an-old-frontier`).
3. After a source was made again on a server with a shorter log, its views refused every `AFTER` (`view-of-a-source-on-a-younger-server-cannot-be-resumed`).

**Cause.** Only built-in sources get fresh positions. Those of PostgreSQL are its own, and a view of constants has none.

**Fix.** A new history refuses the empty frontier, which mends the first.

**Test.** `BackupTest` asks for it, and was not seen failing. The script showed that view resumed before the fix, and no longer does.

**Cost.** In a restored cluster, a subscriber of a view of constants starts over at each reconnection.

**Open.** In the other two, the same request can come from a client that must be resumed and from one that must not: two definitions publish the same text. No fix is possible while a frontier is a source's name and its LSN,
which users rely on for `freshet.min_frontier`. To refuse every such `AFTER` in a restored cluster would end resuming there for good. To forget a dropped view's frontiers would turn the third case's refusal into a wrong sum.
