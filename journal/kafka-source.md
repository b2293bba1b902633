# A source whose partitions have no order

**The problem.** Capture assumed a database: tables that the upstream describes, a snapshot, and one order of commits. A topic has none of those. Nothing here was measured against another
design. The options were dropped by argument, and the costs that were measured are in [the entry on throughput](kafka-throughput.md).

## Who owns a table

| Option | Why not |
| --- | --- |
| Keep the declarations among the source's options, and let capture make the tables | Every `CREATE TABLE` would restart the stream, couldn't share a transaction with its views, and would return before its table existed. |
| **Ordinary DDL, which capture then takes up** | Chosen. |

Capture replaces all of a source's tables at once, so a table that was declared meanwhile would have vanished, and a dropped one come back. One rule mends both: for declared tables the catalog
decides what exists, and capture only from when it can be read. A new leader may have an older catalog than its log, so it drops a table only on the word of the controller's quorum.

## What a position stands for

A fresh moment must have every record that was there when it was asked for. A joined view must have no record that was sent after the databases were read. A consumer is usually
ahead of the first bound and may be past the second.

| Option | Why not |
| --- | --- |
| Two readings, as for a database | They rarely agree on a busy topic. |
| The log's head | It says nothing of lag: a source that is an hour behind would look fresh. |
| The last batch within a reading | It is a batch too old, so a query right after a send would miss it. |
| **Stop the stream exactly at each reading** | Chosen. Records wait in the fetcher, which costs nothing, since a moment needs its reading anyway. |

It also keeps partitions and topics in step through a backlog. Capture's leader takes the readings, since only it knows the topics, and the controller needs no client of Kafka's.

## Joining the databases' moments

The first plan read topics in a first wave of each attempt. Then a slow broker would have put the topic among the slow sources, whose attempt is the only one that may use PostgreSQL's
hold, and every moment would have waited 40 ms for its verdict. So topics take part in no attempt. Each real moment is logged again with the readings that ended before its instant, under the older of the ticks.

That costs a joined view one interval of freshness, and the log up to three entries an interval, so it reaches back a third as far. A topic's own entry takes its time from before the attempt beside it:
with a later time it made every deferred moment of PostgreSQL's look outdated, on paper.

## A key in two partitions

Adding partitions moves most keys. Failing such a key would fail most upsert tables for good, and letting the last one read win gives an old value after any catch-up, in silence.
So the partition with the key's latest timestamp decides, by its last record. That is the same for every interleaving, even if timestamps fall within a partition. It needs 10 bytes or so in each row, and the stamps of deleted keys.
Only a tie between partitions fails the key.

## Losses

`RESYNC` of a database takes a new snapshot. Here that would throw away rows that retention has removed, in healthy tables too. So it touches only the tables that have lost something,
and an append table keeps its rows. They are stored under serial numbers, so the offsets of a topic that was made again collide with nothing. Serial keys also need no lookup on disk, and put the oldest rows first for expiry.

Retention and a new topic id can be seen again at each connection. A truncation may not be, so it is noted in the cursor.

An append table on a compacted topic is refused: a consumer can't tell a compacted record from a marker, so it could not promise each record.

## Backups

Reading rows from replicas at the backup's moment would have needed the offsets of that position, the stored keys of failed rows and the stamps. An image of the log has all three. It need not be of the
backup's moment, since a restored cluster shows nothing before it has caught up with the topic.

## Avro

Avro's generic reader allocates whatever a length says, and recurses as deep as the data does. One bad record would end each capture leader in turn. The walk over the schema is therefore ours, on Avro's parser and decoder.
