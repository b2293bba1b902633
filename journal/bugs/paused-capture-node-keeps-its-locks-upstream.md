# A paused capture node kept its locks in PostgreSQL

**How it showed.** A tester who had not written the code paused the leading capture node while it copied a table. Another took over, but an `ALTER TABLE` in PostgreSQL, and an `UPDATE` behind it, waited for the whole pause of 47 s.

**Cause.** Our sessions switch off the server's timeouts, and a paused process still answers keepalives. Only a copy's own node gave way to DDL, and a new leader ended only the session that had the slot.

**Fix.** Copying sessions carry a `CopyMark`, and a new leader ends those of earlier ones on every server. For when no node can take over, the server ends a copying session that is silent for 60 s.
That limit starts only with the copy, since clearing a big table without a key may take longer before it.

**A bug of the fix.** A tester who had not written it revoked `pg_stat_activity` from the source's role, and the source never started (`source-needs-pg-stat-activity-since-copy-marks`). A refusal is now logged, and the 60 s apply.

**One more of the kind.** A tester who had not written the fix paused the node while it read rows that had entered a row filter (`paused-capture-node-keeps-a-row-filters-lock`). That session locks its table too,
and had neither the mark nor the limit. It now has both, and `PostgresFiltersTest` looks for the mark, and was seen failing without it. In the script both statements then took 0.01 s.

**Test.** `CopyMarkTest` covers which sessions end, and the script the rest: both statements took 0.01 s. With all three nodes paused they took 59.5 s, in one run of a changed script.

**Cost.** Two statements for each copying session, and one for each server at a change of leader. A copy whose log takes nothing for 60 s starts again.

**Open** (`paused-capture-nodes-keep-their-locks-for-a-minute`). With every capture node paused or cut off during a copy, DDL on that table waits for up to 60 s. A shorter limit would keep a copy from ending on a slow disk.
