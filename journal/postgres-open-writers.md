# A copy waits for its table's open writers

## The problem

A copy takes the stream's changes from the position of its description on, and lets them win over its chunks. That needs every later commit to be sent as the description says.
`ALTER TABLE` makes it so by its lock. `ALTER PUBLICATION`, `ALTER TYPE` and `DETACH PARTITION CONCURRENTLY` don't, which [lost rows](bugs/transactions-that-span-ddl-were-lost.md).

The options were weighed on paper.

## Whom to wait for

| Option | Verdict |
| --- | --- |
| Hold back only the chunks | It finds the rows that are never sent. Those that come in an old form still win. |
| A temporary slot for each copy, as PostgreSQL's subscribers make | It needs a free slot and sender, and waits for every transaction of the server, in two rounds. |
| Until the decoded server's `xmin` passes the next id | It needs nothing but that server. But a job of hours in another database stalls the views of a table whose label was renamed. |
| Until those who hold the table's locks have ended | Exact, but only a primary has the locks, and a source must go on without it. |
| **Whichever of the last two comes first** | The primary's word counts once the decoded server has that position on the same timeline: a prepared transaction can end on a deposed primary and stay open on its heir. |

The first guess for the next id was the snapshot's `xmax`. That is one past the last id to *end*, so the newest open writer is above it. `age()` counts from the next id to be given, on a standby too.

## Where the wait is recorded

| Option | Verdict |
| --- | --- |
| A mark in the ledger, and a second new id once the wait is over | It needs a cluster version, and would copy a whole partitioned table for one partition's new entry. |
| **Nowhere** | A copy with a chunk in the log has waited. A new leader waits again for one that has none, and starts it again if it has rows from the stream. |

So the fix applies before the version is raised. Every copy waits unless evidence spares it (`SpanningWrites.sparedIn`): a slot's making, a new file or an attachment has
locked the earlier writers out, and no entry or type has changed since. Without that, a job that makes a partition and then loads it for hours would set its table aside.

## Repairing

The ledger's edition could have had every source take a new snapshot, during which all its views wait. Most tables can't have met the bug: those of a snapshot, whose slot waited, and those with no
type of the user's, no entry that is younger than the publication, and no partitions under their name. The others are copied afresh, at the raise. The snapshot's position was never kept, so it is taken from a table that the publication has listed from the start, and that was never copied afresh.
Without such a table, all that are in doubt are copied, unless the ledger shows no DDL at all since the snapshot.

## Old minor versions

On PostgreSQL 16.4, a row that was inserted after the spanning transaction had committed was never sent. Decoding that transaction fills the sender's caches from the old catalog, and only from 16.9 and 17.5 on does the server clear them again.
Nothing in the stream shows it. So `CREATE SOURCE` refuses the earlier ones. Starting the stream again once the slot is past the wait might serve them, and was not built. A source that already follows one goes on.

## Two mistakes

A model testing the fix found both.

- At first any table with no later entry and no type dated the snapshot. One that is created under `FOR ALL TABLES`, or rewritten, in the very migration that did the damage looks the same (`wrong/raise-leaves-rows-of-a-spanning-transaction-unrepaired`).
- The locks were looked for on the table's present leaves, and a partition that is being detached is none of them (`wrong/transaction-that-spans-a-concurrent-detach-leaves-its-rows`).
  While any detachment is pending, only the proof by ids counts. A table with no partition left [needed another fix](bugs/last-partitions-detach-leaves-its-writers-rows.md).
