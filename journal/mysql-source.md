# A MySQL source

`CREATE SOURCE s FROM MYSQL (primary '...', replicas '...')` follows one database of MySQL 8.4 or 9. [The internals](../docs/internals/mysql.md) have the design as it is.

## Decisions

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| The client | Debezium's binlog library for the login, the dump command, GTID events, JSON and decimals. Queries and rows are read by us, on its channel. | Its `BinaryLogClient` logs an event that it can't decode, and goes on. Oracle's JDBC driver is GPL and MariaDB's LGPL, and either would be a second way to set up TLS. |
| Positions | Freshet's own numbers. The cursor is a GTID set. | A file and an offset mean nothing on another server. |
| A table's shape | Each copy of a table records the GTIDs that came before its description, and the stream leaves those out. DDL that isn't known to be harmless copies the table afresh. | A history of schemas needs a parser for all of MySQL's DDL, and is wrong for good after one mistake. The price is a new copy even for an instant `ADD COLUMN`. |
| A change that doesn't fit the copy | A new snapshot | |
| The end of a chunk | `gtid_executed`, read once all that was in `gtid_owned` has ended | `gtid_executed` alone: rows are visible before their transaction joins it. Marks in a table need the right to write. |
| Which server is the primary | The one that is writable, and [of several](#a-replica-that-takes-writes), the one that writes | The one that is furthest |
| The same history | The primary has every GTID that was taken, and the last of them has the same commit time, to the microsecond | The set alone: a restored server gives old numbers to new transactions. If that last one has been purged, we first went by the set, which could go on with a restored server's other rows. Now that takes a new snapshot, unless a session has lasted. |
| A replica | It is read if it has the same history and keeps up. Otherwise the primary is. | |
| Prepared XA transactions | Kept in memory. One that commits after they were lost has the tables copied again. | Storing them in capture's log would take a new kind of record. |
| Collations | Tables of weights, from the server's own `WEIGHT_STRING` (`scripts/mysql_orders.py`). `LIKE` and searches are refused. | ICU's collations only resemble MySQL's, so groups and joins would differ now and then. |
| Waiting for a GTID set | `freshet.min_frontier` takes it after the source's name, and the first read of that source finds its position | `freshet.wait_for` alone, which also works, costs a statement and has no form in HTTP. Finding it at `SET` would make views wait for a source that they don't read. |

## Moments without a hold

Two readings of `gtid_executed` that differ by no followed change prove a moment, but a busy server never gives such a pair. One reading is enough if it is taken
*between* everybody else's two rounds: all the others stood still across it, so it is the instant. `Instants` gives that place to one source in each attempt, and several take
turns. So one busy MySQL advances with built-in and held sources. A view over two busy ones can't, and says so.

### What a reading holds

The first version read `gtid_executed`. But rows are visible a little earlier, so a client could read a row, write to another source, and have only the second in a frontier. No test showed that: it takes a committing thread that loses its core.

| Option | Verdict |
| --- | --- |
| Wait until what was owned has been executed | Exact, but the others are held for one more sync of the log. |
| Add what is owned, and wait for it in the same session before the verdict | The wait guards against a crash that gives those GTIDs to others, but it delays the next reading. |
| **Add what is owned, and count a reading only while capture's own session with that server lasts** | Chosen. It needs no further query. |

Only the server's own series counts, since a replica's applier owns a GTID from the start of its transaction. So does a session that sets `gtid_next` to a number of that series, as when a log is replayed by hand. Its transaction can then
appear as early as it began, if nothing else commits meanwhile.

## A replica that takes writes

The second seed of the generated test stalled for good, twice, saying that several servers took writes. We first guessed that the search for the last transaction was hanging. But both servers really had `read_only` off,
though the test had just set it on the replica. We didn't find what undid that on 9.6, after its restart.

The rule had been to take the writable server that has all the others' transactions. That was worse than a stall: a replica that is asked a little later than a busy primary has more, and readings of a replica are too early to be real.
Now a server is ahead only by transactions of its own. With none, the one that doesn't replicate wins, and then the last primary. The same seed passes.

## Wrong guesses

- A followed table's keys are not the connector's own bytes. `WHERE id = 1` looks under PostgreSQL's text for the key, so it found no row.
- An idle controller glances at each source's position, which this one can't give without a verdict. That stopped the controllers, and no simulation had found it. A glance now says whether the reading has changed.
- MySQL's `GROUP BY` is no oracle for its own equality. Under `utf8mb4_unicode_ci` it made more groups of 3,000 random words than Freshet did, though the order was the same. With `SQL_BIG_RESULT`, which sorts
  and doesn't hash, it makes Freshet's groups.

## An hour of generated sequences

`MysqlSequencesTest -Dmysql.first=2 -Dmysql.steps=300` ran for 63 minutes at `d08a1377`, on three cores of a busy machine. Its 15 seeds all passed, with 796 tables copied afresh and 473 streams begun.
Its promotions lose no commit: only `MysqlServersTest` has those that do.

Trying the feature by hand found what it had not:

- A generated column that reads a `TIMESTAMP` depends on the session's time zone. A virtual one differed between the log and a copy, and a rebuild that we took for harmless changed a stored one. The first is now left out, and the second copied again.
  Our list of what varies by session was then found short for nine of 14 expressions: a cast of a text with an offset, a division and the length of a `CHAR` all do. A list of what is safe would have to follow every implicit cast.
  So all virtual columns are left out, as PostgreSQL's are refused.
- A transaction whose moment fell in a copy waited for ever for that table's view, whose next definition counts only at later moments. That was so for PostgreSQL too.

## The benchmark's oracle

Positions are Freshet's own, so the driver takes one from it, that of the load, and counts two for each GTID since. Any other numbering would show as wrong answers. Each commit's GTID comes from `session_track_gtids`.
The driver and the tests have a client of 150 lines, since a release may not hold either JDBC driver.

## Lumen with its carriers in MySQL

The target was a p99 of 300 ms at half size. The first runs missed it by far.

| Run | MySQL's commits a second | Result |
| --- | --- | --- |
| Scale 0.02, on a busy machine | 120 | p99 526 ms. All 600 views were checked, and none was wrong. |
| Scale 0.15, on a busy machine, with a replica that synced every commit | 900 | 40 s behind |
| Half size, with that replica | 3,000 | It did not end in four minutes. |
| Half size, with a replica that doesn't sync, like PostgreSQL's standby | 3,000 | p99 15 s, and 9 s behind at the end. No answer was wrong. |

We guessed that the replica's syncs were the limit, and that was at best a part. The views waited for changes from the replica, while capture took 1.4 cores for all three sources and holds 6 ms.
A later run at the same rate, with few rows on a busy machine, read both servers. The replica lacked 11,400 transactions, or 4.2 s of them, when the views were 4.2 s behind. So there the lag was all the replica's own.

### Why the replica lagged

Applying a backlog of one-row updates on a busy machine, in two rounds, the replica made 8 to 17 switches of thread for each transaction. It waited for a core for up to five times as long as it ran.

| Appliers, and InnoDB's log writer threads | Transactions a second | CPU µs for each |
| --- | --- | --- |
| 4, on (the defaults) | 2,700, 1,700 | 920, 650 |
| 1, on | 870, 1,400 | 930, 870 |
| 16, on | 1,600, 1,800 | 800, 600 |
| 4, off | 2,600, 1,700 | 630, 650 |
| 1, off | 2,800, 830 | 490, 600 |

So no setting helps a replica that has to queue for cores, and in the benchmark it queued behind hundreds of PostgreSQL's backends. A real one has a machine. These are runs of 20 s at half size on a quiet machine, close to `19c944d9d`:

| The replica | Freshness: median, p99 | |
| --- | --- | --- |
| On four cores with the standbys | 4.9 s, 7.8 s | It fell further behind. |
| On five with them, and no log writer threads | 212 ms, 2.0 s | It kept pace, and lost little of its backlog. |

Its coordinator was running or queued all the time in both, and each applier for under two thirds. We took that for a coordinator that spins until an applier is free. So the replica now has 16, no log writer threads, and four cores to itself.

With those three together, one run of 25 s at `fa0e235e7` had a median of 95 ms, a p99 of **299 ms** and a worst of 471. That is the target with nothing to spare, and doesn't show it: the driver was 47 ms late at p99, which
voids the run, and only one view in 20 was checked. The replica took 2.3 cores, and its coordinator now rested for a third of the time. Freshet was not changed for it.

### Leaving a replica that lags

Not built. A PostgreSQL source doesn't leave a standby for its primary either. Whoever lists a replica wants to spare the primary, and lag comes when that is busiest. A replica near its limit would also be left and
taken up again every few seconds, each time with a pause. Without `replicas` the primary is read.

## The first copy

The aim was 1.3 million rows a second. Three copies of 20 million rows over TLS, one after another on a quiet machine of 32 cores, made 1.72, 1.02 and 1.14 million. Why a cluster's later copies are slower has not been traced.
An earlier run made 0.86 million, but its time included a first read of the table. MySQL spends 1.35 µs of CPU on a row, of which about 0.4 is the scan for a chunk's end, and the connector 0.6.

## What is left

- Any `ALTER TABLE` that adds a column copies its table again, even if MySQL did it in an instant.
- Tables with no primary key are left out, and so are the rarer character sets.
- Views don't compute a big transaction ahead, since the log has none of it before its commit.
- `Upstream.Original` and two `postgres.*` settings are still PostgreSQL's, in shared code.
