# A paused capture node kept its WAL senders and its snapshot

**How it showed.** A tester who had not written the code paused the leading capture node, in two scripts. With the four free WAL senders that the manual asks for, the source stood still for
all 75 s of the pause (`paused-capture-node-keeps-the-wal-senders`). During a snapshot, `CREATE INDEX CONCURRENTLY` in PostgreSQL waited until its timeout of 70 s (`paused-capture-node-keeps-its-snapshot-upstream`).

**Cause.** [The earlier fix](paused-capture-node-keeps-its-locks-upstream.md) marked sessions one by one, and only those that lock tables. The lookout's, the control session, the snapshot's exporter and `PruneWatch`'s stayed.

**Fix.**

- `Sessions` puts the `LeaderMark`, formerly `CopyMark`, on every session that a leader opens.
- If the server has no sender free, the lookout ends the others through an ordinary session.
- A leader used to end the others on its first look, unasked, so one that was paused before that look could have ended its successor's. Now it lists the sessions, then has the quorum confirm
  its lead, and then ends only those on the list. That makes it safe to repeat, which it does every 10 s, for sessions that an old leader opens late.
- A source's key was a 31-bit hash of its slot's name. It is now the whole number that tells its slot from another source's or history's.
- For when no node can take over, the exporter is closed as soon as the copying sessions have its snapshot, and `PruneWatch`'s session has the copy's limit of 60 s.

Ordering leaders by their terms was considered and not built, since terms start again when all three nodes lose their folders.

**Test.** `LeaderMarkTest`, `LookoutTest`, and a query in `PostgresFiltersTest`, which another developer wrote and saw failing. `LookoutTest` failed without the ordinary session, and two cases of `LeaderMarkTest` failed when the confirmation came first and was not heeded.
No test waits for the 60 s of `PruneWatch`'s session.
In the scripts the source was fresh after 0.8 s, and the index took 0.0 s.

**Cost.** One more statement and two advisory locks for each of a leader's sessions, and a query of `pg_locks` on each server every 10 s. A takeover from a paused leader waits for one round of the quorum.

**Limits, by reading.** A role that may not use advisory locks, `pg_stat_activity` or `pg_terminate_backend` ends nothing, as before. Nor is a session ended whose node was paused between logging in and marking it.

**Transactions that nobody ends.** A model reading this page listed those of a node that has no successor. A slot no longer exports a snapshot. That left the transaction in which the catalog is described, whose snapshot holds back
`VACUUM` and `CREATE INDEX CONCURRENTLY`. `Publication.BEGIN` now has the limit of 60 s too. `LeaderMarkTest` checks the setting. The window is milliseconds wide, and no script has hit it.
