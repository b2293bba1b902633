# Big transactions of PostgreSQL's

## The problem

Streaming was off, because [the server omits some Stream Aborts](bugs/rolled-back-savepoint-shows-in-views.md). So a big transaction was spilled by the server, and sent, logged and applied only after its commit, while every view of the source waited:
half a minute for an `UPDATE` of 3 million rows. A job of 300,000 savepoints was worse. The server spilled each to a file of its own in silence, Freshet ended the stream after 15 s, and the next began at the same place, for ever.

## Streaming, with proof

`Reassembly` keeps a streamed transaction's frames in checksummed blocks, and at its commit passes it on as if it had come whole. It ignores every Stream Abort of a savepoint.

| Proof that a savepoint committed | |
| --- | --- |
| No Stream Abort came | Wrong. `ReorderBufferMaybeMarkTXNStreamed` marks only savepoints that have changes in memory, so one that was spilled first is sent and never taken back. |
| The commit record lists it | Exact, but needs a physical connection and a parser of records. Not built. |
| **`pg_xact_status`, on the same run of the same server** | One query for each block that has savepoints. It is what decides which rows that server's readers see. |

Two traps came out of reading `pgoutput`. It sends a streamed transaction that changes nothing published, and skips the same one when it comes whole. Freshet proves a server's history by getting its last commit again, so such a transaction must leave no mark.
And a Relation message inside a transaction that commits late can be older than one that came meanwhile. `ReassemblyTest` has a real server decode one log both ways, and compares.

Silence is no failure while the server still lists the stream's process. The job of 300,000 savepoints now delays the next commit by 1 s.

## Where the time went

Streaming by itself gained nothing on the `UPDATE`: 42 and 50 s against 36, on a machine at a load of 25 to 75. A voter's loop took 13 µs for each row, and looking up old rows in RocksDB was about a third of that.

| Design | |
| --- | --- |
| Copy the table afresh instead | Other tables' views would not wait at all. But `freshet.changes` would have a gap at every nightly job, and each view that joins the table would be filled again. Not built. |
| **Log the pieces before the commit, as a draft** | Only the seal is left. |

A draft is resolved against the stored rows while other commits go on. That is sound because the server keeps its rows locked: no commit can change one unless the savepoint that wrote it was rolled back, and then the draft is withdrawn.
The voters check it anyway, and have the table copied if a draft that was overtaken is ever sealed. Rows with no key are not drafted, since equal ones are told apart by a count that other commits change.
The blocks stay on the leader's disk, so whatever ends a draft costs only the old way.

With old rows looked up on five threads, and a plain hash map for each piece's own rows, the loop took 7 µs a row. Both figures include part of the merge that follows, on a busy machine.

## Figures

`testing/bugs/timed/big-update-puts-a-postgres-source-behind.py` on a quiet 32-core machine, PostgreSQL 18, decoded on the primary. The `UPDATE` took 10.4 to 11.4 s. Each line is one run.

| Follower | shows after | another table, at worst | ... before the commit |
| --- | --- | --- | --- |
| `24e90e26` | 26.5 s | 26.6 s | 0.6 s |
| PostgreSQL's own subscription, with its defaults | 20.1 | 20.1 | 6.5 |
| `7c618d17`, 64 GB | 10.1 | 10.1 | 5.0 |
| the same | 9.3 | 9.4 | 4.9 |
| the same, 24 GB | 11.5 | 11.6 | 5.4 |

**The targets of 5 s and 2 s are missed.** In all three runs 99% of the transaction had been drafted when its commit arrived, so the log kept up with the stream. The stream itself was 5 s behind when the `UPDATE` ended, and the subscription 6.5 s.
So the WAL sender seems to be the limit, at 5 to 6 µs a row. How the last seconds divide between it and the workers' step was not measured.

Streaming has a price: other tables now fall behind while the transaction runs, where they used to wait only after it.

The sender makes a system call for each row, and may have to wake the reader for each. Having the reader sleep 3 ms whenever it keeps step with the sender was tried once, on a machine at a load of over 100: the sender took 3.9 s of CPU
for a million rows, and 3.3 without. That shows no gain, so it was not kept. A quiet machine, where waking costs more, might differ.

## The sender's packets

On the quiet machine the WAL sender was busy throughout, two thirds of it in the kernel. After the commit had arrived, the log and the views took under a second. A reader that only drains its socket, for a million rows:

| The reader pauses when it has caught up | s | the sender's own code, and the kernel |
| --- | --- | --- |
| never | 9.7 | 1.9, 7.8 |
| 3 ms | 7.8 | 1.7, 6.0 |
| 30 ms | 3.9 | 1.6, 2.2 |
| 5 ms, with a receive buffer of 32 kB | 4.1 | 1.8, 2.3 |

So the cost is a packet for each row, and the kernel gathers rows once nobody reads for long enough. A small buffer would cap a distant server's rate. Binary values gained nothing.
Freshet's reader had in fact never paused here, since a verdict is always waiting while it is behind.

The first try paused for 30 ms whenever a read had waited. **It took 41 s instead of 9**: the reader's buffer is also empty for an instant while the server's is full. It was on main for a while, unmeasured.
`PartPace` goes by the time at which each message was sent. It pauses only at a fresh one, and shortens the pause by any gap that it has caused.

| One run each | the sender's CPU | the commit arrives after | shows after | another table, before the commit |
| --- | --- | --- | --- | --- |
| no pause, quiet machine | 20.0 s | 8.3 s | 9.1 | 5.4 |
| `PartPace`, at a load of 150 | 12.8 | about 2 | 7.8 | 2.3 |

In that run the draft was the limit, with 72% logged at the commit. It may now have 1 MB waiting instead of 256 kB, and old rows in memory are prefetched on the loop instead of looked up by helpers. Neither was timed by itself.

At `f26c3bd4`, in one run on a quiet machine, the `UPDATE` took 12.1 s and showed 4.0 s later, within the 5 s. The other table was 2.1 s stale before the commit and 4.1 s at worst, so its 2 s are still missed.

## What is left is the WAL sender's own loop

| One quiet run each | the `UPDATE` | the sender's CPU | the server sends the commit after | Freshet has its moment after | both views show it after |
| --- | --- | --- | --- | --- | --- |
| parts of 16 MB | 10.9 s | 12.9 s | 2.18 s | 2.29 | 2.97 |
| parts of 2 MB | 12.7 | 13.2 | 0.68 | 0.75 | 2.25 |

The sender needs 13 s whatever the parts' size, so it ends as far behind as the `UPDATE` is quicker than that. Smaller parts were meant to stay in its cache, and gained nothing.

The guess had been that packets were still most of its 7 s in the kernel. By `perf`, on a busy machine, they are 4%. A `recv` that finds nothing is 26%: `WalSndLoop` looks for the reader's replies before each record of the log.
A `send` for each row is another 23%. No reader can change either.

| To get under 2 s | Why it was not built |
| --- | --- |
| `pg_logical_slot_peek_binary_changes`, which makes neither call | Each call decodes an open transaction again from its start. |
| A second slot for the other tables | Its sender still reads and decodes every record, which is over half of the cost. It doubles the server's work, and a moment would need both streams. |
| Let the other view step before the big one | It saves the 0.7 to 1.5 s of the workers' step, but the first run had missed by then. The two views share a group, which steps as one. |
