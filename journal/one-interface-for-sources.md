# One interface for sources

## The problem

Capture's log and its state machine knew no driver, but they knew PostgreSQL's shapes. `PostgresSourceDef` was the only kind of followed source, and 38 files outside the connector
named it. `Mark`, `Timeline` and `Visibility` were in the interface, `Verdicts` judged moments by them, and a chunk was a range of tuple ids. Neither a GTID set nor the offsets of partitions would fit.

All of those are stored or sent, and a cluster of 0.4.1 must upgrade node by node, and be able to go back. So at cluster version 6 their bytes could not change.

## Keeping the bytes

| Option | Verdict |
| --- | --- |
| Add optional fields beside PostgreSQL's | The usual way, but a Kafka source would have a `publication`, and every reader two paths. |
| Opaque bytes that are the old encoding, and nothing else | It works for a field that may be null, which has a length. `Timeline` and `Visibility` have none, and neither has any field of format 2, so a reader could not find their end. |
| New commands and messages beside the old | Two paths through the log and the leader for as long as old folders open. |
| **A record `@Replaces` another** | Chosen. The codec reads either form and converts, and writes the old one until the raise. A record starts with its number of fields, so a zero marks the new form. |

Six records have an earlier form: a source's definition, a cursor, a history's id, a probe's readings, a segment and a part's copy. Their opaque bytes are the old encoding, so the connector reads them with the records that it had.

The form could have gone by the value instead of the version: old wherever it fits. Then a value would always have one encoding. But every batch of another connector would try to parse its cursor as a commit
record, and the old writer could never be deleted. Nothing compares these encodings, so the version decides.

## Options

A source has a list of named options, each a text, a secret or a server. A map of strings was the first idea. But an export must leave passwords out, and a restore must seal them again, and
both would have had to ask the connector. With three types neither does, and the parser knows no option's name.

## Positions

Our first guess was that MySQL could bring its own positions, as twice the count of its GTIDs, and that only Kafka needed numbers from us. That is wrong. After a copy, capture shows nothing until the head has moved, and it
moves PostgreSQL's by a write to its log. A count of GTIDs can't be moved without a write to the user's database. So both are numbered.

Numbering inside the leader, from a batch with no positions, was dropped too. A connector must say where a chunk, a description and a gap lie, so it has to know the numbers. `Numbering` is
capture's, and runs in the connector.

Then round one of a moment has no position to give: it would have to wait for a lagging replica, while other sources are held. So the verdict brings it, as `StoodAt`, and round one only reads.

## Moments

The connector finds its readings in the log, and capture keeps the guards that no connector may get wrong: the batch that witnesses the history, copies, gaps, and commits that a new leader never saw.

`RecentLog.lastWithin` first gave the position just before the next commit. DDL that logs no rows is no commit, so that could lie beyond an `ALTER` which the reading lacked. It now gives the last position that the
reading is known to have. This was found by reasoning, before the model ran.

The model then found the other half, in one seed of 23. An `ALTER` that logs no rows had no position, so the view that it had frozen passed for one that had it, and a fresh read gave the old values.
Moving the head at the `ALTER` was a wrong guess, and the seed failed as before: a reading that had the `ALTER`, but not the end of its batch, was still found before it. Now DDL is a commit with no edits.

## Ranges of keys

Only the server can order keys, so capture can't keep a set of finished ranges as it does with addresses.

| Option | Verdict |
| --- | --- |
| The connector cuts the table when it describes it | It needs a scan of the index before the copy, and a chunk's size can't adapt. |
| A bound at each edge of each finished range | A gap one address wide can hold any number of rows, and could then never be read. |
| **A chain: each chunk tells its end before its rows** | Chosen. Reads overlap, and the log keeps one bound. A chunk that fails takes those after it along, which is at most two for each session. |

## What is left

- `Upstream.Original` still has PostgreSQL's oids. Other connectors leave it null.
- The settings `postgres.data_bytes` and `postgres.snapshot_sessions` apply to every kind, and some messages of the gateway's and of `Edits` name PostgreSQL.
- A client can't yet ask for the position of a GTID set or an offset. `CaptureLog.judge` can find it.
- Tables that a user declares, as a topic's would be, have no statement yet, and a backup has no rows of a followed source.
