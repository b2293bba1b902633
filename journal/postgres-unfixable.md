# What a follower of PostgreSQL can't know

Each of these was looked at again for a fix.

## A promotion that Freshet can't see

A server that is not listed, or can't be reached, is promoted while the old primary and its standbys go on answering. Views follow the old primary, and call themselves fresh. `assumed/unlisted-promotion-leaves-views-on-the-old-primary` shows it.

No fix is possible from the servers that Freshet can reach. Take two runs. In both a standby loses its connection to the primary. In one it has crashed, and in the other it is promoted. A promotion writes only to the promoted server, so every reachable server gives the same answers in both. In the first, views must go on.

Both runs were made on PostgreSQL 18, with a standby that stopped in place of the crash. The primary's `pg_stat_replication`, its slot and its log differed only in names, times and positions.

**Tried in code:** `Lookout` took a primary for silent once a standby had left its `pg_stat_replication`. The script then passed. But the same script with the standby only stopped got
`40001` too, though its primary was sound. So the loss of any standby, even an unlisted one, would stall the source. That was undone.

| Tried on paper | Why not |
| --- | --- |
| Connect to the address that `pg_stat_replication` had for the standby | That gives the password to a host that nobody listed, on a guessed port. It may be out of reach too. |
| Stop while a listed standby is silent | The loss of a standby is promised to pass by itself, and unlisted ones stay unseen. |
| Ask the failover manager | There need be none, and it is the one that should fence. |

With a synchronous standby that is promoted, the old primary acknowledges nothing more. Its views are then right, but stale.

## A partition with its own identity, published through its root

If a table has no key, not even [one that its partitions keep](bugs/new-partition-with-an-identity-index-fails-the-views.md), and `publish_via_partition_root` is on, a change names the root. A partition whose identity is an index sends only those columns of the old row, and the row is stored under a digest of all its columns. The stream says which partition it was only with that one's first change. To follow it, the copy would need a second key for some of its rows, and two partitions' keys need not differ. That was not built. The table's views fail with `55000`, and the message says to set `REPLICA IDENTITY FULL`.

## An election during a server's shutdown

A server that is shutting down takes no new connection. If the capture leader dies then, its successor can't confirm the last commits, and `pg_upgrade` refuses the slot.
Starting the server and stopping it again mends it. A leader that only loses an election was listed here too, wrongly: [it now takes the lead back](bugs/election-during-a-shutdown-makes-pg-upgrade-fail.md).

| Tried | What happened |
| --- | --- |
| In Freshet: a deposed leader reads its stream to the end, and confirms it unlogged | Nothing was left unconfirmed, but the source took a new snapshot at the next start. Freshet can't tell an upgrade from a restart, which is promised to go on where it stopped. Undone. |
| On PostgreSQL 18 alone: a spare replication session, opened before the shutdown | The server had ended it, while it still waited for the leader's stream. |
| The same, kept alive by a stream of another slot | The server ended it as soon as it left that stream. |

To confirm commits before they are logged would [cost a snapshot at every restart](bugs/slot-makes-pg-upgrade-fail.md). A deposed leader could pass its stream on to the new one, which was not built. That helps neither when it is dead, nor when
the election came just before the shutdown.
