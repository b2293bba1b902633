# A MySQL source

`CREATE SOURCE s FROM MYSQL (primary '...', replicas '...')` follows one database of MySQL 8.4 or 9. **It isn't whole**, so nodes know it only with
`--set java_options=-Dfreshet.mysql=true`, and the manual doesn't mention it. Nothing that it stores is promised to stay readable. [What is left](#what-is-left) is at the end.

## Decisions

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| The client | Debezium's binlog library for the login, the dump command, GTID events, JSON and decimals. Queries and rows are read by us, on its channel. | Its `BinaryLogClient` logs an event that it can't decode, and goes on. Oracle's JDBC driver is GPL and MariaDB's LGPL, and either would be a second way to set up TLS. |
| Positions | Freshet's own numbers. The cursor is a GTID set. | A file and an offset mean nothing on another server. |
| A table's shape | Each copy of a table records the GTIDs that came before its description, and the stream leaves those out. DDL that isn't known to be harmless copies the table afresh. | A history of schemas needs a parser for all of MySQL's DDL, and is wrong for good after one mistake. The price is a new copy even for an instant `ADD COLUMN`. |
| A change that doesn't fit the copy | A new snapshot | |
| The end of a chunk | `gtid_executed`, read once all that was in `gtid_owned` has ended | `gtid_executed` alone: rows are visible before their transaction joins it. Marks in a table need the right to write. |
| Which server is the primary | The one that is writable | |
| The same history | The primary has every GTID that was taken, and the last of them has the same commit time, to the microsecond | The set alone: a restored server gives old numbers to new transactions. If that last one has been purged, the set is all that we have. |
| A replica | It is read if it has the same history and keeps up. Otherwise the primary is. | |
| Prepared XA transactions | Kept in memory. One that commits after they were lost has the tables copied again. | Storing them in capture's log would take a new kind of record. |
| Collations | Tables of weights, from the server's own `WEIGHT_STRING` (`scripts/mysql_orders.py`). `LIKE` and searches are refused. | ICU's collations only resemble MySQL's, so groups and joins would differ now and then. |
| Waiting for a GTID set | `freshet.wait_for`, as for Kafka's offsets | `freshet.min_frontier` would have to say which source a set is of. |

## Moments without a hold

Two readings of `gtid_executed` that differ by no followed change prove a moment, but a busy server never gives such a pair. One reading is enough if it is taken
*between* everybody else's two rounds: all the others stood still across it, so it is the instant. `Instants` gives that place to one source in each attempt, and several take
turns. So one busy MySQL advances with built-in and held sources. A view over two busy ones can't, and says so.

## Wrong guesses

- A followed table's keys are not the connector's own bytes. `WHERE id = 1` looks under PostgreSQL's text for the key, so it found no row.
- An idle controller glances at each source's position, which this one can't give without a verdict. That stopped the controllers, and no simulation had found it.

## What is left

- `MysqlValuesSuite`, `MysqlServersSuite` and `MysqlSequencesSuite` use real servers, and **run only when they are named**. They must become tests of every check before the switch goes.
- **No run has passed them all.** The last passed three of `MysqlServersSuite`'s four. Its test of busy servers and `MysqlValuesSuite` met the controllers' stop above, and so did the sequences. That is mended, but they have not run since.
- The linters and `CopySimulationTest`, whose model now gives one reading as the instant, have yet to pass. Lint objects to `Decoder.java:293` (NullAway) and `TableMap.java:93` (precedence), and has not reached the later modules.
- The first copy has not been timed (`MysqlCopyBenchmark`).
- The manual, promises, metrics, and GTIDs in the status and the console. Backups and exports are untested.
- The generated sequences for an hour (`-Dmysql.seeds`, `-Dmysql.steps`), and a tester who didn't write it.
- Lumen with `carriers` in MySQL. No freshness has been measured.
- A cluster with such a source never idles, since a glance counts as a move.
- Tables with no primary key are left out.
- `Upstream.Original` and two `postgres.*` settings are still PostgreSQL's, in shared code.
