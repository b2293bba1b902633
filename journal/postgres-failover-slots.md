# A failover behind one name

## The problem

A hosted server's standby can't be listed, so it had no spare slot, and its promotion cost a new snapshot at best. If the published tables had been quiet while the log's files were recycled, the
new primary could not prove its history, and the source stopped until `RESYNC`.

## The slot

PostgreSQL 17 copies failover slots to standbys. But a standby that has a slot of its own under such a name stops copying any slot, the user's too, and Freshet's spare slots have the same name everywhere.

| Option | Verdict |
| --- | --- |
| A second name for the failover slot | Every choice of a server, every proof and every clean-up would have two slots to consider, and existing sources would have to move from one to the other. |
| Use the copies in place of spare slots | Nobody may decode from a copy before the promotion, so it can't serve a move between standbys. |
| One name, and a failover slot exactly while the source lists one server | Chosen. `ALTER_REPLICATION_SLOT` sets it as each stream starts, which also converts existing sources. A copy counts as no slot until its server is promoted. |

The name may move before the promotion. The source then sees only a standby with no slot that it may use, and would have asked for a snapshot. It now waits, and says that no address leads to a primary.

If the standby lacks only the end of the log, with no commit in it, positions would be used twice, and that still takes a new snapshot. `synchronized_standby_slots` rules it out.

## Proofs without a slot

| Option | Verdict |
| --- | --- |
| Accept a timeline that forks after the last commit | No proof. A server that is restored from a copy of its files keeps its timeline, can pass that position, and can then have its own standby promoted. |
| Digests of the log at the stream's head, while the tables are quiet | Chosen. They are in the leader's memory, so they don't help if capture fails over at the same time. The first version took one a second, and missed a log that passed four files in less. |
| The commit's time, by `pg_last_xact_replay_timestamp()` or `track_commit_timestamp` | Chosen too, since it needs no reading of files. The first holds only if that commit was the server's last. |
