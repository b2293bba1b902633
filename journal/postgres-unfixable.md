# What a follower of PostgreSQL can't know

Each of these was looked at again for a fix.

## A promotion that Freshet can't see

A server that is not listed, or can't be reached, is promoted while the old primary and its standbys go on answering. Views follow the old primary, and call themselves fresh. `wrong/unlisted-promotion-leaves-views-on-the-old-primary` shows it.

No fix is possible from the servers that Freshet can reach. Take two runs. In both a standby loses its connection to the primary. In one it has crashed, and in the other it is promoted. A promotion writes only to the promoted server, so every reachable server gives the same answers in both. In the first, views must go on.

| Tried on paper | Why not |
| --- | --- |
| Stop when a standby leaves `pg_stat_replication` | Every restart of any standby would stop the source. One that restores from an archive was never there. |
| Stop while a listed standby is silent | The loss of a standby is promised to pass by itself, and unlisted ones stay unseen. |
| Ask the failover manager | There need be none, and it is the one that should fence. |

With a synchronous standby that is promoted, the old primary acknowledges nothing more. Its views are then right, but stale.

## A machine that is restored with its memory

A server that has never restarted is taken to have its history. One that is put back from a snapshot of its memory has the same start time. Freshet looks at its log files first, and stops if they lack the last commit or end before it. So this passes only if the slot is gone, the log has passed the old end, and that part of it has been recycled, all before Freshet connects again. `wrong/machine-restored-with-its-memory-passes-unnoticed` shows it, with a faked clock for the start time.

That is just how a server looks whose slot was invalidated by `max_slot_wal_keep_size`, which is promised to cost only a snapshot.

| Tried on paper | Why not |
| --- | --- |
| `pg_xact_status` of the last commit | A server that is taken back gives that id to another transaction. |
| `pg_xact_commit_timestamp` | It is off by default, and needs a restart. |
| A row or a sequence of Freshet's own that rises | Freshet may write to no table, and may have only a standby. |
| Counters such as `pg_stat_database.xact_commit` | They have passed their old values too by then. |

## A partition with its own identity, published through its root

If a table has no key, not even [one that its partitions keep](bugs/new-partition-with-an-identity-index-fails-the-views.md), and `publish_via_partition_root` is on, a change names the root. A partition whose identity is an index sends only those columns of the old row, and the row is stored under a digest of all its columns. The stream says which partition it was only with that one's first change. To follow it, the copy would need a second key for some of its rows, and two partitions' keys need not differ. That was not built. The table's views fail with `55000`, and the message says to set `REPLICA IDENTITY FULL`.

## An election during a server's shutdown

A server that is shutting down takes no new connection. If the capture leader fails then, its successor can't confirm the last commits, and `pg_upgrade` refuses the slot. To confirm them before they are logged would [cost a snapshot at every restart](bugs/slot-makes-pg-upgrade-fail.md). To confirm them only when the lead is lost would turn a refusal that costs a restart into a snapshot that can cost hours. A deposed leader could pass its stream on to the new one, but not a dead one, nor one whose election came just before the shutdown. Starting the server and stopping it again mends it.
