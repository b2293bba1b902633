# Capturing PostgreSQL

## Where a source runs

`CREATE SOURCE` must work on a running cluster, so its replicated log and replicas need hosts that exist already. These were weighed,
not measured:

| Hosts | For | Against |
| --- | --- | --- |
| view stores' voters | no new process | a big table would exhaust the heap that serves every view, and shards drain |
| workers | big heaps | they come and go, and voters can't |
| five new processes for each source | the same as a built-in one | needs a supervisor on every cluster, and an operator's choice of machines |
| **three idle nodes in every cluster** | isolated, and placed and replaced like any voters | three more JVMs; all PostgreSQL sources share them |

Their heaps were first left out of the machine's budget, since they are idle in most clusters. That broke the rule that the heaps' limits fit
the machine, so they get a small share beside built-in sources, and those sources' share when there are none.

## Old rows

Replicas and workers need whole old rows, and the default replica identity sends only the key. Demanding `REPLICA IDENTITY FULL` would make
the user's primary log every old row. Freshet has a copy of each table anyway, so edits are logged as they come, and every voter looks the
old row up as it applies them. The leader then has no uncommitted state to undo, and an unchanged TOAST value is one more lookup. An edit that
doesn't fit the copy stops the log at the transaction before, and asks for a new snapshot.

A wrong guess: that bounding a command's edits bounds its entry. 140 updates of a counter in a row of 1 MB are 4 KB of edits and 280 MB of
changes. Commands are now cut by each table's widest row.

## The driver's stream

pgjdbc's `PGReplicationStream` consumes keepalives inside a blocking read, and they are how an idle source proves that it has come as far as a
reading. Polling it would cost a wake-up every millisecond. The driver's `CopyDual`, one level down, gives every message, for 20 lines of ours.

## DDL

Decoding is silent about a dropped partition, a rewritten column or a table that left the publication, and each makes the copy wrong. Checking
the catalog once a second would publish wrong frontiers for up to a second. So the check follows every batch, before it is appended: the standby
has by then replayed any DDL in the batch. It is one prepared query over the `xmin`s of the catalog rows concerned, and takes no locks. To keep it
rare, a batch is taken only when a verdict waits for it, which is once a moment.

When decoding is on a primary, DDL is flushed an instant before it is visible, and a frontier could pass it by that instant.

At first a dropped column that a view read stopped the whole source, and any doubt copied all of it. [What replaced that](postgres-ddl.md) has its own page.

## A new snapshot

It is one big transaction. Rows equal to the stored ones are noted by the voters and not logged, and a sweep deletes what the snapshot did not
bring. So views take only the difference, and their subscribers stay connected. It could not be resumed, as an exported snapshot ends with its session. [Chunks](capture-in-chunks.md) have replaced that.
