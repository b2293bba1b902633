# Transactions on a serial primary

## The problem

A source's primary is one thread, so one-statement transactions are serializable for free. Three things don't fit that:

- An interactive transaction spans round trips. It must see its own writes, and get `40001` only on a real overlap.
- A statement may touch 5 million rows. It must never conflict, and can't have the thread for seconds: the leader would be
  voted out, and moments would stop.
- A failover may come at any point, and should cost the client time rather than an error.

## Options

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| Row locks, as PostgreSQL has | Needs deadlock detection, and predicate locks on top to be serializable. An idle client blocks others. Locks die with the primary. |
| Optimistic, comparing row versions at commit | Two transactions that both add to a hot row conflict, although either order is fine. Phantoms need a second mechanism. A wide `UPDATE` under load never commits. |
| A table lock for big statements | A `COPY` of a million shipments would stop 24,000 commits a second for as long as it ran. |
| Applying a big transaction's pieces in place, under locks | After a failover in the middle, the new primary has millions of rows to undo before it can serve. |
| **Running the statements again, and comparing answers** | Chosen. |

## The choice

The writer keeps a transaction's statements and a digest of each answer. If running them all again at one point gives the
same answers, then the client can't tell that from the transaction having run there, so it commits there. This one rule
covers phantoms, write skew and failover, and the primary holds nothing for a short transaction.

Running again is quadratic, so from 8 statements on the primary keeps the workspace and watches its reads. An overlap only
throws the workspace away, and the rule above then decides. So the watch may be coarse without causing a `40001`.

The same overlap test protects long statements, with the opposite outcome: the *other* commit waits. Only one such statement
runs at a time, so nothing can deadlock.

A big transaction is shipped at commit rather than as it is written. That costs latency at the end of a `COPY`. In return
the pieces have each key once, at most one transaction is ever staged, and a rollback logs nothing.

## What we had wrong at first

Each was found by reasoning, before it was built.

- **Running on while the seal commits.** A small transaction could then read a row that the big one deletes, write elsewhere,
  and take the later position. It changes nothing that the big one read, so it would not wait, but the state
  between the two positions fits no serial order. So execution pauses for that one round trip.
- **Looking a repeat up in the receipts at once.** If only the link broke, the first copy may still be uncommitted on the same
  primary. A repeat now waits until everything before it has committed.
- **Reading the committed head in round one of a moment**, so that overlapping holds would not block each other. A view could
  then show a position while another attempt still vouched that nothing after an earlier one had been seen. Round one returns
  the acknowledged position, and holds share a deadline instead.

## What it costs

- A transaction of two statements sent in three round trips runs five statements. Sent in one, it runs two.
- The lane is shared, so a transaction of 8 or more statements waits behind another client's wide `UPDATE`.
- A `SELECT` of a table inside a transaction is checked again by each later statement, so a reader of a hot row can get
  `40001` where PostgreSQL would serve its snapshot.
- The primary holds a big transaction twice until its seal: in the workspace, and staged as on every voter.
