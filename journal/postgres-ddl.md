# Following DDL, one table at a time

## The problem

The first version compared two descriptions of the catalog. Whatever was done and undone between them left the views wrong while the source
said `streaming`: columns that swapped names and back, a table that was `UNLOGGED` for a while, a partition that was made, filled and dropped.
Whatever it did notice stopped the whole source, or copied all of it: publishing 3 million rows stalled 46 of 48 views for 10 s.

## Evidence

A rule for each kind of DDL would never be complete. So the question is turned round: a table is copied afresh unless things that can't be
undone show that the stream accounts for its rows.

| What | Shows |
| --- | --- |
| `xmin` of the publication's entry, of `pg_inherits`, and of the table's dependency on its schema | that it, or a partition, was out of the publication for a while |
| `xmin` of each enum label and composite field, at any depth | a renaming, also one that was taken back |
| the highest column number, and how many are dropped | a column that came and went |
| Relation messages, read by position and not by name | another type or key for a while; a partition that is gone |
| an edit that does not fit the stored row | anything else |

The hard case was telling `TRUNCATE`, which is routine, from `SET UNLOGGED` and back. Both change only the file number. A first guess was to
accept a new file if the stream has a `TRUNCATE` in the transaction that last wrote the `pg_class` row. One transaction that does both defeats that.
What works: a rewrite by `ALTER TABLE` always makes a new TOAST table, and `TRUNCATE` never does. A table that has none still shows it in the order of
its file numbers. `TRUNCATE` gives an index the very next one, and a rewrite spends two in between on a temporary table's types. The price is that
`VACUUM FULL` of such a table looks like a rewrite.

Between two descriptions the tables may have been anything, so no position between them is taken for a moment.

PostgreSQL's `pg_publication_tables`, `pg_partition_tree` and `pg_relation_size` lock each table. The description is now made from plain catalog
rows, in one snapshot, so a long `ALTER TABLE` on one table can't hold up the others.

## A member that came and went

A table that is attached, left unwritten and dropped leaves no row in the catalog and no message in the stream. The view ends right, but a frontier within the visit
lacks its rows. With the standby's replay paused for the visit, both cases of the test showed it.

| Evidence | Why not |
| --- | --- |
| `xmin` of the member's `pg_class` or `pg_attribute` rows | They go when it is dropped. |
| `xmin` of the parent's row | It changes only for the first member. |
| An event trigger | It takes a superuser, and by default nothing may be installed. |
| `pg_inherits` as the probe's snapshot has it | A commit is in the log before any snapshot shows it, and the probe's readings would take longer. |
| Any transaction id that the stream does not account for | Every write to an unpublished table is one. |
| **The parent's cache invalidation** | |

Invalidations are in the commit record, so a standby has them before it decodes past it, and an overflow of their queue invalidates everything. SQL can't read them, but they make the
server parse a prepared statement again, and `'now'::timestamptz` is fixed at parsing. A `regclass` constant makes the statement depend on a table without locking it. A false alarm, as from `ANALYZE`,
costs one moment. A new session has no such evidence for the past, and so takes no moment before its first check.

The random sequences did not catch this with the check taken out (480 sequences): any neighbour's DDL has the same frontiers skipped. Visits now have a phase of their own.
They did find another fault, in sequence 202,661: a copy reads the partitions that are attached as it runs, whatever its snapshot, so a visitor that came and went during one left its row for good. A copy now names its partitions.

## DDL that has committed and can't be seen

A primary sends a commit once it is flushed, and shows it in the catalog only after a synchronous standby has answered. DDL with no row is not in the stream, so a frontier could pass it, and a client
that then asked for its own position would get the old rows. Its locks outlast its invisibility, but waiting for every lock would stall the source for a whole `ALTER TABLE`, and `pg_stat_activity` hides other
roles' waits. So while such a lock is held, each batch's part of the log is read by physical replication and searched for that transaction's commit record. A standby needs none of this.

## The copy

These were weighed on paper. Only the last was built.

| Design | Why not |
| --- | --- |
| Stall the source, but copy only the one table | The slot waits for every open transaction, and the copy takes as long as the table is big. |
| Put an error value in the table meanwhile | Its views would fail where they should wait, and `count(*)` reads no value. |
| Log the difference in place, as a big transaction | A log has one of those at a time, so the stream's own would wait. Its seal makes every reader of the log walk back through all the pieces. |
| An ordinary snapshot, and skip the commits that it sees | On a standby `pg_current_snapshot()` lists no running transaction. Replaying changes twice is wrong for unchanged TOAST values and for duplicates. |
| **A new table id, filled with no position from a temporary slot's snapshot** | Its views are filled again, and `freshet.changes` has a gap, which it reports. |

The views go through the same close and switch as a replacement, but before their new definitions are filled. Their text is bound again, with each name standing for
what it stood for. That one path serves renames, retypes, new labels, new children and the upgrade of a folder.

A wrong guess: that the stream could simply start again whenever the tables changed, as it always had. The server then reads its log again from the slot's restart
point, and after a rewrite that includes the rewrite. The decoder now changes its tables as it runs, and waits for a look at the catalog when a relation is not as described.

The worst lag of eight views on another table, at 7,000 commits a second, on a machine at a load of 20 and 45. One run each:

| On a table of 3 million rows | starting the stream again | not |
| --- | --- | --- |
| it is published | 0.26 s | 0.45 s |
| `int` becomes `bigint` | 9.5 s | 1.1 s |
| a column is added | 0.17 s | 0.10 s |

The copy took 11 to 15 s.

## The history

A server that is restored from a cold copy keeps its system id, its timeline and its slot, and reuses transaction ids. The slot's position alone proves nothing,
since a crash also takes it back. So each stream starts at the last commit that was taken, which must come again with the same position, id and time. Nothing is confirmed to
the slot until then: confirming would have destroyed the evidence.

With no slot nothing can be decoded, and at first a new snapshot was taken on trust. But a copy that is older than the source has no slot, so that is the likeliest restore of all.
Stopping at every lost slot would be safe, and would wake an operator for each standby that is rebuilt. `pg_xact_status` says nothing, as ids are reused, and commit timestamps are off by default. Two things do
prove it: that the server has not been restarted since it was seen with our history, and the commit's own record, which the role may read by physical replication. The start time is only compared for
equality, so no clock has to be right. A machine that is restored with its memory would pass the first, [which was mended later](postgres-restored-memory.md).

## Duplicates

A row with no key is stored under a digest of its values and a number from 0 up. The count of equal rows is found by doubling and halving, so a million equal rows cost 40 lookups an edit,
and nothing else in the log or the replicas had to learn of counts.

## The test

`PostgresSequencesTest` runs 20 sequences side by side in each source, and eight sources at once, at 7 to 12 sequences a second.
Seeds 100,000 to 109,999 passed in 17 minutes on PostgreSQL 18: 77,058 views were equal, and 4,055 had rightly failed, through 599 outages. So did 240 sequences on
PostgreSQL 16, without ICU. It compares at the end of each phase, and not at the frontiers in between.

Can it fail? With the test for rewrites taken out, 5 of 160 sequences did, and 4 without the stamps of membership. With the test of labels' stamps taken out, none of 160 did: a swap of labels shows only if
no other change has the table copied. `PostgresMigrationsTest` has that case.

The test then gained steps for partitions that come and go. Seeds from 200,000, ten sources at once, ran on a machine at a load of 100.
After 520 had passed, every view of four sources (rounds 10001, 10006, 10022 and 10023) timed out, in a run with 11 kills of capture nodes. No answer was wrong.
Seeds 200,000 to 200,519 then passed in under a minute at half that load. [The stall's bug](bugs/views-stall-after-another-table-is-dropped-or-copied.md) has been fixed.

Since then 10,000 new sequences have passed on PostgreSQL 18 with no wrong answer and no stall, each on its first run: 115,869 views were equal, and 5,225 had rightly failed, through 579 outages.
In 28 rounds of 20 sequences, the test waited for a minute after the first DDL (`-Dsequences.rest=20`). Seven sources ran at once, on a machine with other work, while other fixes landed:

| Seeds | At |
| --- | --- |
| 1,020,000 to 1,020,999 | `57597506`, and the next fix before it landed |
| 1,030,000 to 1,031,299 | `57597506`, and the next fix before it landed |
| 1,040,000 to 1,041,499 | `779bca15` |
| 1,050,000 to 1,050,999 | `2becf0ef`, and the next fix before it landed |
| 1,060,000 to 1,061,199 | `557bd113` |
| 1,070,000 to 1,071,199 | `5c0f834f` |
| 1,080,000 to 1,081,399 | `71674fac` |
| 1,090,000 to 1,091,399 | `7c07ca5f` |

Another 1,440 had passed just before, from 1,000,000 and 1,010,000, and 700 from 1,100,000 passed at `778c9afa`, after the last fix. The sequences have no row filters and no promotions.

After the decoder's input was reworked and `TRUNCATE` got its proof, 400 from 1,200,000 passed. So did 100 from 1,209,000 and 400 from 1,210,000 with the changes of `5f98acf7`, each on its first run.

## The default collation

Freshet's default is `C`, and a followed column keeps its own collation. That leaves text that is in no column, such as `doc ->> 'name'`, `status::text` or `upper('München')`. Under `C`, `min(doc ->> 'name')` over one followed
table differs from the same query upstream, with no warning. Refusing it would refuse most views over `jsonb`. Giving the database's default only to what is computed from a column still differs in a `CASE` of literals.
So a statement that reads only followed databases with one default has theirs, and any other has `C`.
