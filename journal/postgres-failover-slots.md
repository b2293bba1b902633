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
| Digests of the log at the stream's head, while the tables are quiet | Chosen. At first they were only in the leader's memory, and an election lost them. Now the first in each file is logged. That also stands in for a lost leader's lasting sessions, wherever the log's files may be read. The first version took one a second, and missed a log that passed four files in less. |
| The commit's time, by `pg_last_xact_replay_timestamp()` or `track_commit_timestamp` | Chosen too, since it needs no reading of files. The first holds only if that commit was the server's last. |
| A random pattern of commits and rollbacks, which `pg_xact_status` would show for good | It would need no file at all, but it is a third kind of write to the primary, and only two are promised. Not built. |
| A physical stream of the log's end while the tables are quiet | It would see a shutdown's last file. It costs the whole log's bandwidth, and another sender that a shutdown waits for. Not built. |

So [one window](../testing/bugs/hang/quiet-failover-in-a-new-file-needs-resync.py) is left. It is wider than we first thought: a server that archives its log always begins a new file as it shuts down.

## How soon it goes on

`PostgresFailoverSlotsTest` prints the time from a promotion until a view has the new primary's first commit. Over two crashes and a switchover it was 0.3 to 0.7 s on PostgreSQL 18, and 0.3 to 0.6 s on 17, on a busy machine.
For 17, set `FRESHET_PG_BIN`.
