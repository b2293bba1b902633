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

## Results

Single runs. The first five rows are from a busy machine, at `3f2d09a2` or just after.

| Script | Now |
| --- | --- |
| `short-pause-starts-the-first-snapshot-again` | One snapshot, through a pause. |
| `truncate-keeps-a-standbys-snapshot-from-ending` | 73 s on a link that needs 70, with no conflict. |
| `snapshot-uses-up-the-servers-locks` | No error. |
| `paused-capture-nodes-keep-their-locks-for-a-minute` | The `ALTER TABLE` got its lock within its 5 s. |
| `frequent-ddl-on-one-table-stalls-every-view` | The other view was 0.1 s behind at worst, and 1.3 s with `TRUNCATE`. |
| `dropping-a-partition-blocks-reads`, on 32 quiet cores at `847c2e13` | The view showed the drop after 0.6 s. At a load of 100 the scan took over a second, so the view was filled again in 4 to 6 s, and answered meanwhile. |

## The speed of a first copy, at first

[A later entry](first-copy.md) has what came of this.

The target for 20 million rows was 8 s and 100 CPU seconds. `first-copy-is-slow` took **60 s and 377 CPU seconds** at `847c2e13`, with 5.8 GB of disk, in one run on 32 cores. Four plain `COPY` sessions took 4.9 s.
Release 0.3.0 had taken 56 s and 319 on another machine, with another table of that size. So no gain has been shown.

A profile of 5 million rows, at `7e3b1e53` on a busy machine, had about 75 CPU seconds:

| Where | CPU seconds | What was done |
| --- | --- | --- |
| three voters' loops, over a third of it one cache miss for each row | 18 | Lookups are prefetched, 32 at a time. |
| zstd for the two replicas' logs | about 15 | A copy's entries are not compressed. |
| two replicas' loops | 8 | Nothing. |
| collecting garbage | 9 | Nothing. A map that grows copies each row about seven times. |
| parsing `COPY` | about 5 | Nothing. |

Checkpoints also wait for up to 2 GB of log while a table is copied. By the formula, each of the five copies would otherwise write the table out about four times over.
None of these was timed by itself.

The wrong guess was that 5 million rows would show what 20 million cost. A row cost more in the big run, in spite of those changes. The likely reason, not confirmed, is that the table no longer fits
a voter's sixth of the heap. It then spills five times over, and each later row is first looked for on disk. Sizing the maps in advance was given up for that reason: it helps only tables that fit.

Next to try: profile at full size; skip the lookup for rows that the stream can't have touched; let a node's voter and replica share one table; and write chunks straight to sorted files on several threads.

## Ten thousand sequences

A sequence of `PostgresSequencesTest` cost 6 CPU seconds. With `FRESHET_MEMORY_MB=11900` the launcher plans for a small machine, with no optimising compiler and one shard, and it costs about 2.5.
One cluster makes under three a second however many lanes it has, so long runs use several clusters side by side.

At a load of 220, three of five clusters failed 12 sequences in their first rounds. No row was wrong: `CREATE MATERIALIZED VIEW` gave an error, which the test's report left out. Just those three had elected a controller while their gateways stood still for 4 to 6 s,
so it was probably `57P03` or `40003`. An earlier profile had shown gateways collecting garbage while each of many such statements checked the same ICU collation. Now one checks it, and the others wait. The test names the error, and repeats a definition after those two, as clients are told to.

The count fell short: 4,640 new sequences passed in whole runs, with seeds from 1,000,000, all at `5a1436ff`. Two more failed in that way at a load of 280, on the same commit.

The test no longer repeats a definition. At `220415ff`, 1,320 sequences with seeds from 100,000 passed, in nine runs that ended at loads of 85 to 194. None failed. They had 33 promotions. That is still short of ten thousand.
