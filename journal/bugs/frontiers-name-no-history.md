# A frontier of PostgreSQL's positions names no history

**How it showed.** Two testers who had not written the code found three cases.

1. After `restore --new-history`, `AFTER ''` resumed a view of constants that had been replaced since the backup.
2. With the old cluster still running beside the new one, and a view replaced in only one, a subscriber that moved between them was resumed, and its sum was wrong (both in `new-history-resumes-an-old-frontier`).
3. After a source was made again on a server with a shorter log, its views refused every `AFTER` (`view-of-a-source-on-a-younger-server-cannot-be-resumed`).

**Cause.** Only built-in sources get fresh positions. Those of PostgreSQL are its own, and a view of constants has none.

**First fix.** A new history refused the empty frontier. That mended only the first case, and a subscriber of a view of constants started over at each reconnection.
In the second, two definitions publish the same text, so no rule over that text can tell who may resume.

**Fix.** In a restored cluster, a frontier with no built-in source has one more entry, `freshet:` and the history's base. Gateways add it to what they show, and check and remove it
in `AFTER` (`History`), so nothing stored changes. The original refuses such a frontier, a copy refuses one without it, and two copies refuse each other's. `freshet.min_frontier` ignores the entry,
since an LSN means the same in every copy.

**Test.** `HistoryTest` tries every pair of three copies. The script gets `72000` for both views.

**Cost.** Subscribers of such views in a cluster that was restored by an earlier release start over once.

**Open.** The third case. To forget a dropped view's frontiers would turn its refusal into a wrong sum.
