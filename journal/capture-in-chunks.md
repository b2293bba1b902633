# Copying in chunks

## The problem

A snapshot was one exported transaction that locked every table.

| Script | What happened |
| --- | --- |
| `short-pause-starts-the-first-snapshot-again` | Each election began it again: 8 times in 4 minutes, once. |
| `truncate-keeps-a-standbys-snapshot-from-ending` | A `TRUNCATE` of any table stopped replay until the standby ended the snapshot. |
| `snapshot-uses-up-the-servers-locks` | 3,000 tables and their indexes filled the lock table. |
| `paused-capture-nodes-keep-their-locks-for-a-minute` | Sessions waited for the log with their locks held, so the server could not be told to end them soon. |

## What a chunk is

| | Against |
| --- | --- |
| A range of the key, as in DBLog and Flink CDC | It reads the heap in the index's order, which for random keys is a seek for each row. Bounds need a scan or statistics, and comparing them needs the server's collations. |
| A hash of the key | Each chunk scans the table. |
| **A range of tuple ids** | An update can move a row to where the copy has been. `VACUUM FULL` moves them all. |

A row that moves is in the stream, so it needs no chunk, but for a TOAST value that the update left alone. Such rows are kept apart, completed by any chunk that
meets them, and otherwise looked up by key at the end. A new file number starts that part again.

## Who waits for whom

The first design logged each chunk as it came, and replayed the stream over it as upserts. That converges, but a chunk is then ahead of the log. After a failover
it may hold a commit that no longer exists, and nothing says which rows came from it. And an update that changes a key takes its unchanged values from the stored row, which may be a later row under that key.

So a chunk waits in the leader's memory until the stream has passed it. Every stored row is then right at the head, logging half a chunk does no harm, and a slow stream
slows the copy instead of the other way round. The server never waits for the log either, so a session that can't send for 3 s is paused or cut off, and the server may end it.

A wrong guess: that each chunk must see all that the stream has delivered, which on a primary means tracking every commit that waits for a synchronous standby. A range
needs to see only what came before the copy began, since it never supplies a row that the stream has touched. One look at `pg_locks` for each leaf does that.

## Rows with no key

Two equal rows lie in pages A and B. A has been read, and the stream deletes one of them. Whether B will bring another can't be told. So chunks from different snapshots can't be added up.

| | Why not |
| --- | --- |
| Keep the temporary slot and the backlog file for these | Two mechanisms, a second slot, and the watch for vacuums that an exported snapshot needs on a standby. |
| Ordinary chunks, and start again if the table is written | A busy table never ends. |
| Read only rows older than the start, by `xmin` | Deletes are as ambiguous. |
| **One ordinary snapshot for each part** | It is one session, it holds vacuum back, and it does not resume. |

An earlier entry gave up on ordinary snapshots, because a standby's lists no running transaction. But its lowest and next ids settle nearly every commit, and the replay position before it
settles most others. If one is left, the snapshot is taken again. A savepoint around each chunk gives the lock back.

## Partitions

A row's key now starts with its partition's oid. That also lets each partition have a key of its own, as pg_partman makes them.

| To find a partition's rows | Why not |
| --- | --- |
| Evaluate its bounds | Expressions, hash partitions and collations, all outside the server. |
| A table in the log for each | Every new partition plans the views again. |
| An index of keys for each | About half as much memory again, on the biggest tables. By estimate it is only three times as fast as a scan for a thirtieth of a table on disk. |
| **Scan the keys** | The capture nodes' time goes by the table. PostgreSQL's, the log's and the views' go by the partition. |

With `publish_via_partition_root` the stream does not say which partition a row is in, so such a table is still copied whole.

## Whose views wait

Views of one group step together, and a moment is the whole source's. So while a table is wrong, either every view of the source waits, or that table's views leave their group, which means filling them again.
Neither is always better. The source waits for up to a second, and then the table is set aside. To have both for a big `ATTACH`, a store would have to take a view's steps without showing them.

| To answer meanwhile | Why not |
| --- | --- |
| Leave the old definition running on the old copy | A join would pair that table's past with the others' present. |
| Read the retired definition at its last right version | It goes on stepping, and that version is trimmed. A gateway with an old catalog could show it after another had shown the new one. |
| Tell the workers to drop it | A paused standby would publish it later. |
| **The store freezes it** | |
