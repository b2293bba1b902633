# What proves a MySQL server's history

## The problem

Release 0.5.0 proved a history once, on connecting: the primary had every GTID that had been taken, and the same commit time for the last. After that it looked for known signs of harm.
Nine scripts got wrong rows from it. In each a GTID stood for something other than what Freshet had taken, or for something that had not happened yet.

| A GTID in a log can be | When |
| --- | --- |
| not yet committed | A semisynchronous primary sends it before it waits for the acknowledgement. |
| another transaction | After a restore under the same UUID. Its replicas keep the erased one. |
| empty | An operator skipped it, or a filter left it out. |
| missing from the tables | InnoDB didn't sync, and the server crashed. |

## Decisions

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| When is a transaction logged? | Once the primary, asked after it was read, has executed it. One question serves a batch, and most batches asked it already for their probes. | Asking in the decoder, for each commit, would let the commits before a waiting one through. At the head of a busy log that is a query for each group of commits, thousands a second. |
| Where do copies come from? | The primary. | Comparing a replica's last transaction: in the script it comes to equal the primary's, on top of erased ones. Comparing whole logs says nothing of what was purged. No query shows that a replica's rows are the primary's. |
| Is a replica read at all? | Its log is, for what it received while both it and the primary were in sight. Any backlog comes from the primary. | Reading only the primary is simpler, and takes away what `replicas` is for. |
| A filter that comes between two reviews | The replica's status is read with each sighting. An empty transaction is read again from the primary. | A new snapshot whenever a filter is seen: it misses one that has gone again. |
| A commit that the promoted server skipped | A ledger in the cursor: the sum of a hash of each GTID and commit time since the snapshot, and for each server the part that it is known to have. The rest is summed from its log. | A snapshot at each move, which breaks the promise that a promotion costs no copy. Looking for empty transactions alone, which can't tell a skip from one that was always empty. |
| The cost of that at a failover | Listed replicas are compared each minute, beside the stream. | Comparing only at the promotion, which could read weeks of log, and would usually find its start purged. |
| What can't be compared | A new snapshot. | Going on, which would leave the textbook recovery unnoticed for any source older than its servers' logs. |
| A crash without syncs | The cursor has the primary's start time. After another start, a log file that was never closed means a new snapshot. | Refusing `innodb_flush_log_at_trx_commit = 2`, which is common. A snapshot at clean restarts too. |
| Unlogged cascades | The flag `USE_SQL_FOREIGN_KEY_F` of each row event, which we saw replicas of 9.6 pass on, and leave off for what came from 8.4. | The original server's version, which misses a 9.6 with `innodb_native_foreign_keys`. |

## What it costs

- Copies load the primary. A copy leaves a replica that is over 250 ms behind, since each chunk waits for the stream.
- After a change of capture's leader, or a restart of a server, a busy source reads the primary for a second or so.
- Each sighting of a replica has one more query. A replica that is not read sends its log to capture too.
- Views wait while a commit waits for a semisynchronous replica.
- A promotion costs a snapshot if the new primary's log no longer reaches back to the last comparison. So does a crash of a primary that doesn't sync each commit, even if only its process died.

None of these was timed: the machine was shared.

## Wrong guesses

- That a replica which skipped one transaction is still good for later ones, since row images are whole. An update that sets a row to what the replica already has is not logged there. So one that fails its comparison is not read again.
- That a read-only server with all that was taken is a replica. After a switchover that is the old primary, and views waited for it for good. One that neither receives nor keeps up is now left.
- That a restored catalog can be told from a new source's by its revision. Both have none.

## Only the primary's log

The decision to read a replica's log did not last. A replica doesn't log an update that leaves its own row as it was, so one that has drifted logs part of a statement
(`testing/bugs/lost/mysql-replica-that-once-skipped-logs-half-a-statement.py`). Release 0.5.0 copied that replica's wrong rows from the start instead.

| Option | Outcome |
| --- | --- |
| Search the replica's log for skips | It misses those that are purged, and writes under `sql_log_bin = 0`. |
| Compare the sizes of the two logs | They differ anyway: a replica adds a commit time, and splits row events in its own way. |
| Read both logs, and compare their rows | The primary is then read whole, so the replica's log adds nothing. |
| Read the primary alone, as fast as it goes | It takes commits that no replica has, so an unplanned failover would stop the source more often than before. |
| **Read the primary, just behind what a replica has received** | Chosen. The choice of a server, the probation, the suspicion and the checks of each transaction are gone. |

The primary now has one more reader of its log, as for another replica. Views no longer wait for a replica to apply its log, but stand still once for a second when the last replica stops receiving.
A failover to a replica that was more than a second behind in receiving stops the source, where it used to go on. That wait decides only when a loss is likely, and never whether one is noticed.

## Rows that no log vouches for

In two cases a server's log is a sound one's, and its rows are not.

**A promoted replica that had drifted.** Each listed server's log from before the snapshot is now searched once for a skip: an empty transaction under another server's GTID, whose two commit times are equal.
Its promotion then costs a snapshot. That reads all the log that the replica keeps, beside the stream. A server that is promoted unsearched is searched first, unless that is over a million transactions.

**A crash after syncs were switched off unseen.** A server comes back with the setting of its files. We met that by a mistake in our test: under `--no-defaults` a server ignores what `SET PERSIST` wrote, which also explains
[the replica that lost its `read_only`](mysql-source.md#a-replica-that-takes-writes). The setting is read with each batch. If the log has commits that were not taken, and then a crash, the tables that they wrote are copied.
So a crash under load costs a copy of the busy tables, and starts one that was under way again. To spare that, we first trusted a crash within 2 s of the last commit that was taken. A model testing the change lost a row in that window at its first try
(`testing/bugs/wrong/mysql-that-crashes-just-after-it-stops-syncing-keeps-lost-rows.py`). InnoDB loses only its last transactions, so looking up the last one's rows would prove as much without a copy. That was not built.

## What is left

- A replica that drifted by a write under `sql_log_bin = 0`, by a filter before the snapshot, or by a skip that it has purged, and is then promoted. Its log and settings are those of a sound replica, so only its rows tell the two apart.
  Reading them all is a copy, which a promotion is promised not to cost. `testing/bugs/wrong/promoted-mysql-replica-whose-skip-was-purged-goes-unnoticed.py` shows it.

## The seeded test

`MysqlMishapsTest` draws keys, collations, topologies, spellings of DDL and one mishap, and compares every row after each step. On `24d312d2` its first ten seeds all failed, seven by wrong rows and three by stalls, and so did
each mishap alone. With the fixes its first twelve pass.
