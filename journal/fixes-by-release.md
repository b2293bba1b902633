# What each release fixed

The changelog held these lists until 0.5.0, when it had grown to 12,600 words. Each is true of its own release. [bugs/](bugs) has the story of each bug, and
[the upgrade notes](../docs/reference/upgrade-notes.md) have the steps that still apply.

## 0.5.1

The changelog has them by kind. [What 0.5.1 fixed, and what it left](fixing-0.5.0.md) has how they were checked.

## 0.5.0

- A commit that a cut had held back in a closed connection could land late. A gateway that was cut off now probes each client before its first commit.
- Moments of many sources stopped coming when messages were late.
- These are changed, but their gains were not timed. In a new cluster, views over more than three sources use all shards. A leader keeps the lead while its group grows to five voters.
  A big change of the catalog is encoded once for all gateways. No node has more threads for its collector than there are cores.
- A big statement got 25,000 rows a second on a busy source, and now gets a quarter of its time. Commits of a few thousand rows made the merge of a big transaction slow all other commits.
- Logs waited while a worker on the same disk freed the space of deleted files. It now does that gradually.
- Links waited for a slow or failing name server, even for a name that had had an address. Commands and agents now follow a moved name within a second.
- Writers that a view had slowed waited up to 30 s after it had caught up.
- A gateway with too few cores fell ever further behind, and thousands of subscribers who resumed together could stall it.
- After heavy loss of packets, TCP held a subscriber's stream back for over 20 s. That is now 3 s, on Linux 6.15 and later.
- An election among the capture nodes while PostgreSQL shut down made `pg_upgrade` refuse the slot. `freshet.sources` now also waits for the next leader.
- A read-only transaction whose moment fell in a followed table's copy waited for ever for that table's views.
- An open transaction that had locked a followed table could stall all its source's views, if its rows happened to look like its commit in the log.
- A PostgreSQL source whose sender was behind made it slower still, and could fall seconds behind.
- Replacing a standby could need `RESYNC`. A parameter of a second source's enum was described with its namesake's OID.
- A failover that lost nothing stopped a quiet source until `RESYNC`. A source whose addresses all led to standbys said `streaming`. A view that needs the hold says so sooner.
- A Kafka consumer with default settings could keep values that a sink had aborted.
- A sink never started on brokers that add markers of their own, as Redpanda does, or that allow no transaction of 10 minutes. A row that its topic refused made it flood the brokers. `CREATE SINK` now names a missing right.
- `CREATE ... IF NOT EXISTS` replaced a view that a `CASCADE` had spared, took its grants and dropped the views over it.
- After two identical swaps under 0.4.0, a dependent followed the wrong view, and could escape a `REVOKE`.
- A followed table that was out of its publication got default privileges that were made meanwhile, or that it had lost before a dump. Check the grants on such tables.
- A materialized view kept its old meaning when a new column made its function one that is refused. It now fails with `55000`.
- A cut-off gateway could read a built-in table after others had read a followed one that hides it.
- An export failed for a view that named a dropped column without needing it.
- A cascading foreign key within a sink's table deleted rows that the view still had, with your own columns and the rows that referred to them. One with no action stopped the sink.
- A sink's table kept its frontier after another's edit. A trigger now refuses the edit.
- A sink stalled if its connection died while it sent, under a `transaction_timeout`, and at a text key of over 2,700 bytes. Each silent connection doubled its next wait.
- A sink whose target refused it tried every second, and changed gateways every 10 s.
- Two `SERIALIZABLE` transactions could both commit, though each had changed what the other read through a view or in another source.
- A view in a transaction could lack its session's earlier commits, so that one client alone could pass a limit.
- A source whose voters came back on old copies went on without commits that a running gateway had acknowledged.
- A gateway that was cut off just as an interrupted `drain` began kept revoked rights.
- `REVOKE` succeeded while a gateway behind a firewall that refuses connections still honoured the right.
- A migration's `freshet.last_commit` could name another session's commit.
- A view with `WITH RECURSIVE ... UNION` could lose rows or keep too many, once a round had about 1,000 changes. The upgrade puts such views right.
- After clocks that were ahead had been put right, views over `now()` gave `55000` until they were made again. Now they follow the clocks, and their frontiers' `time` stays ahead meanwhile.
- An expression of a constant key of `ROLLUP` had a value over no rows, where PostgreSQL gives NULL.
- A session's advisory lock that a recursion took several times was counted once.
- A materialized view that passed a long literal to a function which used it many times killed its gateway.
- After a copy of a whole cluster was put back, subscribers and sinks resumed from the erased history, and kept its rows.
- A release that was moved to another folder after its first use could start no worker.
- `backup --to s3://...` said "Saved", and wrote a local folder. It now writes to the bucket, and any other URL is refused wherever a command takes a path. Look for backups in folders named `s3:`.
- A source follows a name or a balancer that moves to another server, and a copy never mixes two servers. Nodes keep a name's address for 1 s, and look it up off their loops.
- A PostgreSQL machine that is restored with its memory stops its source, like any restore that erases commits.
- A server that restarted with blank pages in place of its earlier log stopped its source, with a false report of lost commits.
- A partition's passing replica identity is noticed even if its key is renamed meanwhile.
- If two sources had different enums of one name, a result of the second's had the first's OID. A driver that registers types by name now needs `source.type` too.

## 0.4.1

- **Upgrades and backups.** An upgrade from 0.3.0 or earlier keeps exactly the DDL that was acknowledged. Backups that were refused for their views' order or names now restore. No command opens an unfinished restore. An interrupted backup can be run again. `restart` ends with several PostgreSQL sources. A view that fails during a takeover recovers with its right rows.
- **Transactions.** Rows, DDL and replacements take effect together, or not at all. Behind a proxy, an abandoned write no longer lands late after a pause, a cut or an outage. A write's query sees a table and a view of its source at one moment. A serial number is given once. An upsert from a view stores no deleted row again. Fewer reads conflict. `pg_sequences` lists serial keys. Above `READ COMMITTED`, a block whose rows have changed goes on reading that source as it was. Blocks that replace different plain views of one materialized view take turns. A block that goes on after a row has given it `54000` conflicts if that row changes. A big transaction that must be run again, and that the gateway's disk could not keep, gets `53100` instead of `40001`.
- **Names and subscriptions.** An identical swap drops nothing, undoes no grant, and moves no dependent. A swap for a view that is behind doesn't take a name's frontier or `now()` back. `AFTER` resumes only the rows that the subscriber had. Subscribers leave a cut-off gateway, and the examples spread over the others. Views of a source that is made again on a shorter log can be resumed. A replacement that fails or is cancelled takes no other session's with it.
- **Rights.** Once `REVOKE` has succeeded, no gateway or subscription honours the right. Default privileges reopen no revoked table. A view's error quotes no value that its reader may not see. `INSTALL HOLD` takes over no other role's function.
- **Plain views and functions** have PostgreSQL's order over a sorted view, collation of results, grouping, scope of parameters, JSON of one column, and time in a quoted body. `ROLLUP` over a call or subquery gives its subtotals.
- **Queries.** A subquery that no row reaches can't fail its query. A `LIMIT` that is a parameter ends a recursion. Results name their table and column, so JDBC's metadata and `updateRow` work. Floats and networks may be written in hexadecimal.
- **Export** keeps each query's meaning, or names the view and fails. A `pg_dump` of a serial table can be restored.
- **PostgreSQL sources** keep every row through a change of key. A promotion that loses no commit doesn't stop them. A copy ends under a selective row filter, and holds its table's lock for about 2 s at a time. `freshet.min_frontier` misses no write after a failover. A long migration, or a table that is altered without a pause, stalls no other table's views. A source starts even if its role may not call `pg_terminate_backend`. Arrays of `box` and PostGIS values can be cast to text.
- **Sinks** delete no key that no sink wrote, mend what others change or a topic loses, and write nothing once `STOP` or `DROP SINK` has succeeded. They work behind a pooler, and through changes of keys and columns.
- **Advisory locks** are taken for the rows that call for them, and end with their savepoint. A deadlock gives `40P01`.
- **Crashes.** No node ends for a JSON path with too many items, a resumption from far back, many indexes on one view, or many uses of a long function. Damage that a compaction meets no longer keeps a node from starting. A full disk ends no gateway that reads a view or runs a sink, and a view leaves a worker that has one. An agent keeps track of a node that it starts on one. A voter whose heap you have sized keeps less of its tables in memory, so a big `RETURNING` doesn't end it.
- **Elections.** A leader that computes for up to 5 s is not taken for dead, so thousands of new views cost the controller no election. A costly key doesn't stop its source's primary.
- `string_agg` and `array_agg` may reach 64 MiB. A row with too many copies is refused, where its count wrapped around.

## 0.4.0

### Faster

- Big transactions are streamed through the cluster, and use as many of a worker's cores as they need.
- The first copy of a PostgreSQL table is about five times as fast, and resumes after a fault. A partition that comes or goes costs only its own rows.
- Indexes work on views of any size, and serve `IN`, `min`, `max`, pages and joins. One-off queries spill to disk.
- Freshet chooses the order of joins itself. As-of subqueries, joins on a range and the latest row of each key search where they scanned.
- A view's join indexes take memory only once they are busy. Until then they wait in files of a quarter the size.
- Reads of one view use many of a gateway's cores.
- Clusters with many gateways, sources and workers do less work twice. Several runs move at once where workers are spare, and `worker.cores` lets all of a machine's workers have work.
- Subscribers stay connected through a failover, and tables that have outgrown memory take less of it.

### Fixed

- A view could keep its input's old definition, or lack a column, after a race between replacements.
- A frontier could lack the rows of an inheritance child that came and went quickly.
- A view over one whose table was being copied again could be refused, or keep a renamed label.
- A subscriber that moved between a cluster and its restored copy could get wrong rows. It now gets `72000`.
- A parameter could take the labels of another source's enum of the same name. It now gets `0A000`.
- `DROP ROLE` and `REVOKE` reported success while a gateway still had the old rights. They now wait up to 5 s, and warn of each gateway that they missed.
- Under `freshet.min_frontier`, a read of a followed table gave `40001` if its source was silent for 5 s.
- A long pipeline of commits hung on a slow network. `AND CHAIN` kept modes that had been undone. A statement that waited for another source held up other writers.
- Many savepoints or frequent DDL stalled a PostgreSQL source, and an open transaction could make a storm of connections.
- A stopped source kept its slot, and a slot made `pg_upgrade` fail. The hold now survives `REASSIGN OWNED`, and `DROP SOURCE` always removes it.
- On a busy machine, `freshet status` called live nodes down. A small memory plan could be exceeded by a fifth.
- The console could show old figures as live, and subscribers could be told that their lag was unknown.

## 0.3.0

### Fixed: lost data

- A table or view that had spilled could lose rows in a backup, a fill, a long read or a gateway's copy. So could one flipped bit in its manifest.
- A write could be acknowledged and lost around a `DROP` or an `ALTER`. A `DELETE` of no rows could delete another client's row. A read beside a view could lose an update.
- A `COMMIT` after a failed `ROLLBACK TO` could lose part of its transaction, and a pipelined write could land after its client had gone.
- `EXECUTE`, `COPY`, interval literals and retried statements could store something else than was written.
- A loss of power could undo a command, or cost a new folder or a spilled table.
- A voter on another cluster's folder could erase a source. `replace` could discard the only copy of a commit.
- `restart` could move a one-machine cluster's nodes onto empty folders, and leave the real ones to come back stale.
- `restore` took damaged and mixed backups, and left an empty cluster serving if it was interrupted. It refused the rows of a source that was near a limit, and a second one could wipe what the first had made.
- `restore --new-history` of a big catalog could fail after a migration in PostgreSQL, or lose a `REVOKE` that was waiting for a name.
- Two backups to one folder spoiled each other. One that was taken as views switched after DDL in PostgreSQL could not be restored, and now can.
- `apply` could drain the only replica that was up, and `drain` trusted one that was cut off. Either lost the kept log.
- `CASCADE` could drop a view that had meanwhile been moved off what it dropped. Giving a view a column could undo another session's replacement of one that reads its whole rows.
  A `DROP` could be acknowledged without effect after `ROLLBACK TO`. Each is now a conflict (`40001`).

### Fixed: security

- A starting gateway took dropped users and old passwords.
- Pipelined HTTP requests with no password, savepoints, or one costly function call could stop a gateway or a source. Every function can now be cancelled.
- After `restore --new-history`, the grants and views of a followed table passed to whichever had taken its name since the backup.
- Any role could see the addresses, users and databases of PostgreSQL's servers, and any local user the folder of `freshet node`.

### Fixed: wrong answers

- A store's folder from before a restore moved frontiers back, and `AFTER` resumed a dropped view. A group that lost two disks left views wrong: they now stop, and say so.
- Over PostgreSQL: rolled-back savepoints, a copy from a standby that replayed a vacuum, flipped bits in scratch files, capture nodes that all lose their disks, two promotions
  to one timeline, renamed tables and schemas, two sources of one database, partitions of an unlogged parent, whole rows across a change of columns, a new partition's default, a rewrite
  before a move to another tablespace, a table's namesake after a restore or in another schema, and a failover that erases only DDL.
- In SQL: `RANGE` frames of months and days, constants in grouping sets, abbreviations in `AT TIME ZONE`, the collation of `USING`, `DISTINCT` in JSON aggregates,
  upserts from a query, and errors from operands that no row reaches.
- Also in SQL: `NOT` in grouping sets, infinite timestamps cast to `time`, `ROW(t.*)`, the order of `VALUES` with subqueries, the name in a POSIX zone, and prepared literals after a change of zone.
- And keys of grouping sets that simplify to a constant, to a column or alike, a `RANGE` frame over such a key, upserts that move a key, dates past the last timestamp, float frames that overflow, a cursor after a change of zone, and `GROUP BY` a primary key that is not the replica identity.
- `to_number` and `to_char` with some templates, and days counted under an abbreviation that has had several meanings, such as `BST`.
- A view of `to_jsonb(t)` follows a column that PostgreSQL drops.
- A followed value that can't be held made filters, joins, groups and sorts lose or merge its row, and `SELECT *` break the connection.
- A window lost the order of its subquery when an input view was replaced, or a column dropped.
- A parameter that is declared as an enum kept its old labels if it met no column. If no column has that enum any more, the statement now gives `0A000`.
- A transaction could read another session's pending replacement, and commit it though it was cancelled. A view of whole rows that was made during a replacement lacked its input's new columns.
- After an interrupted `drain`, `backup`, `restore` and the same `drain` could fail. A killed `backup` left a store's voter paused.
- A parent's views could show the old column of a child that had left and rejoined it.
- A view over PostgreSQL could come to select another enum label, or keep old labels or an old collation. An added column could be acknowledged and missing, and a failed transaction could replace one of its views.
- Binary subscribers got each other's `COPY` header. A source that had lost two disks used positions again. `freshet.last_commit` could name a commit that failed.
- A transaction that wrote could join two sources in a state that never existed. One that read at a moment could find a reloaded table empty.
- A serializable block could read one row in two states, and a read-only one a view under two definitions. Either could read a column that was dropped and added again under two meanings.
- A block that was read-only inside a savepoint kept that moment afterwards, and could store stale rows. An error inside a savepoint left its settings in force until `ROLLBACK TO`.
- A cursor could skip rows, `AND CHAIN` forgot its modes, `set_config` ran under a false condition, and a refused commit's rows were in `freshet.changes`.
- `freshet.changes` ignored `freshet.min_frontier`. An HTTP stream of a view that reads no source sent its rows again when it was resumed: its events' id is now `-`.

### Fixed: crashes, stalls and commands

- A prepared statement gave `0A000` for good once a column that it compares with a parameter had been widened.
- `ALTER SOURCE ... SET` and `RESYNC` no longer undo each other when they overlap.
- A transaction can replace a view and create one over its new or retyped column without ending subscriptions. The new view gives `55000` until the switch, and if the replacement is given up, until it is replaced.
- A timeout or cancel of one replacement no longer ends another session's, unless that one needs it (`40001`).
- A serializable query string or pipeline that first reads a view, or joins two sources, commits while others keep changing its rows.
- `backup` works while a store's voter is down, and leaves out that shard's copy. `apply --shards`, `--workers` and `--gateways` no longer bring back a drained replica.
- The hold no longer fails an application's commits with `42501` after a second `INSTALL HOLD` by a superuser, or after `REASSIGN OWNED`.
- A PostgreSQL source goes on if its role loses `pg_control_system()`, and a table's copy no longer breaks its stream during a migration.
- `restart` moves a gateway's clients in rounds, which takes longer and keeps views fresh. It ends although a view is stopped, or nodes keep their pids.
  `restore` takes a backup that is older than a shard.
- Many small tables or views, huge rows and catalogs, full disks, deep views, and a score of big statements no longer end nodes.
- Views over PostgreSQL no longer stop for good after a migration, a promotion, a long lag or a broken slot, and a snapshot no longer deadlocks with DDL.
- Rows that enter a publication's filter fast, or many at once, no longer keep their table copying.
- A view that holds up its group is moved out, whatever makes it slow. A fill that outlasts the kept log ends.
- Many spilled views no longer use up a gateway's open files. Its subscribers' filters, `COPY` input and stale plans are bounded, and idle transactions give way to queries.
- A view whose input got other sources before its own `CREATE` committed no longer stops the workers, or stays empty.
- A query string or pipeline no longer conflicts if it reads before it writes, or if many update one row. A paused capture node no longer keeps its locks, snapshots or WAL senders in PostgreSQL.
- A standby can be read if its database's transactions are serializable by default. One that `ALTER SOURCE ... SET` leaves out no longer gets its slot again, and one that only gets another address keeps it.
- A huge row no longer unseats one primary after another, and a write or DDL no longer gets `57P03` because a busy machine had two elections.
- Thousands of views over PostgreSQL no longer unseat one controller's leader after another, and `restore --new-history` outlasts an election.
- A `DROP` no longer commits as nothing if its name was taken again meanwhile.
- Dropped tables no longer fill a source's heap, and its log outlasts both replicas being away, through any change of primary.
- A transaction may drop what only a definition that it replaces reads. A view or a grant that follows a renaming in PostgreSQL takes the table that has the name now.
- A transaction of over 32 MB, and a query with big scans, outlast a failover. A checkpoint no longer fills a nearly full disk, and `DROP TABLE` frees a full one.
- A prepared statement outlives an enum's new label, a write that was rolled back ties its transaction to no source, and a column that was rolled back doesn't stay on a new table.
- A lone `INSERT ... SELECT` no longer retries for ever, and a finished cancel no longer hits the next statement.
- `backup` and `restore` work on several machines, `go-on` for capture nodes, and `up` after an interrupted drain. `init` spreads workers and zones.
- `bench`, `demo` and the preparation for quick starts no longer take the ports of a cluster that another of them is starting.
- An application's setting reads as `''` after `SET LOCAL`, a rollback or `RESET ALL`, as in PostgreSQL.
- The console and the demo show stale, failing and long values as they are.

## 0.2.0

### Writes and reports

- A write or DDL takes effect at most once, and never after its error. `pg_current_xact_id()` and `pg_xact_status()` tell its outcome.
  A commit whose gateway loses touch with the primary for 1.8 s is no longer sent again: unless it had landed it gets `57P03`, and can be retried.
- Settings are checked when they are given, and sizes and times take units. **Before upgrading**, remove any misspelt setting
  from `cluster.json`: nodes no longer start with one. `freshet.min_frontier` refuses a source that doesn't exist.
- Lag includes an outage of the controller. A read of a stalled view gets a notice, and HTTP reads have `lag_ms`.
- A view whose query fails is shown as failing in `freshet.views`, the console and the metrics, and has an alert.
  A silent worker is no longer named as a holder or a standby.
- DDL is answered once every gateway that can be reached has it. A new password ends the role's HTTP streams.
- In a pipeline, everything after a failed write is skipped up to the Sync, and a portal reads what there was at its Bind.
- Workers compare their plans when they meet, and a run compares its rows with the store's when it takes over.
- Sessions that mostly write are served on threads of their own. A busy source batches its commits every 3 ms, and not 2: `source.batch_micros=2000` brings that back.
- While the controller has no leader, `replace` moves only the controller's own voters.

### Big work and restarts

- Dropping or replacing what thousands of views read takes time in proportion to them, and no longer stalls other views.
- A costly regular expression, `LIKE` or other expression no longer holds up a source's primary or a gateway's other clients, and a timeout stops it.
- A slow group of views no longer slows the others down: each has its own pace.
- `restart` starts at most three nodes on a machine at a time, so it takes longer and is noticed less. It spreads clients over the gateways again.
  A session that a gateway lets go between transactions gets `57P01`.
- A standby takes over as soon as the holder's link closes, and a leader that can't hear is replaced within a second.
- `apply`, `drain` and `replace` make their change at most once. If other changes overtake one, it fails and can be run again.

### Types, collations and time zones

- Enums, `citext`, `money`, `inet`, `cidr` and ranges are real types, and followed text keeps its collation. They were all `C` text,
  so comparisons, `min` and `ILIKE` could differ from PostgreSQL's. Any other type is carried, but sorted or computed on only after `::text`.
- **On upgrading**, each PostgreSQL source takes a new snapshot, and its views are planned again and refilled with the right meaning.
  Subscribers get `72000` where a view's column types change. A view that treated such a column as text, as in `upper(status)` or
  `max(mac)`, fails with `55000` and the reason: add `::text` with `CREATE OR REPLACE`.
- A client's `TimeZone` is honoured, from its start-up message too. **JDBC sends its JVM's zone**, so such a program now reads times
  without an offset, and cuts days, in that zone, as on PostgreSQL. To keep UTC, run `SET TIME ZONE 'UTC'`. Existing views stay in UTC.

### State on disk

- Tables, open transactions, views and the workers' state, groups and recursions included, spill to disk when memory is short. `source.data_bytes`, `source.transaction_bytes`,
  `store.data_bytes` and `postgres.data_bytes` have no limit by default: set them to keep a quota. A join that explodes is stopped by
  `worker.range_disk_bytes`, and no longer by `worker.range_memory_mb`.
- Workers keep checkpoints of groups over a million rows, and one that has lost every run goes on from its checkpoint. Allow a worker's disk
  about twice its state. `worker.checkpoint_seconds=0` turns them off.
- A view that is dropped stops costing its group CPU and memory at once.
- Node folders have format 3. **To upgrade**, stop every node and start it with this release, which opens format 2 in place. There is no way back but a backup.
- `up` starts a node again that ends by itself, and remembers `FRESHET_MEMORY_MB`.
- Voters free the disk of a truncated table within a minute, and replicas keep big transactions compressed.
- With dozens of busy sources, creating thousands of views no longer leaves the controller without a leader.
- On a nearly full disk, `DROP TABLE` and small `DELETE`s work. A dropped table is freed even if its gateway dies.
- `up` and `agent` divide memory by need: on a small machine, sources and replicas get less and spill sooner, and workers, stores and gateways get more.
- Voters, replicas and stores restart from shorter logs, and `up` starts its nodes side by side.

### SQL

- The order of a sorted subquery, `VALUES`, `UNION ALL`, a recursion or a set-returning function reaches the query around it, and the
  lists of one group line up.
- **On upgrading**, a view whose rows may differ now is replaced by itself, as by `CREATE OR REPLACE`, and shows its old rows until that
  has filled. Leave room for those views twice. One whose query is refused now keeps its old plan.
- Time zone rules come with Freshet, not from the JDK, and all of PostgreSQL's default abbreviations are known.
- Regular expressions choose and divide matches as PostgreSQL does, and have lookaround, back references and embedded options.
- Spellings of dates and intervals that PostgreSQL refuses, such as `9Jan-08` and `1.years`, are refused. `to_date` reads every field.
- Calls that need a cast in PostgreSQL need it here, such as `integer[] = bigint[]` and `to_json('a')`. Add the cast.
- A constant that fails, such as `1/0`, fails the query even if no row needs it.
- `statement_timestamp()` is the time of the statement, and is refused in a new column's default: use `now()`.
- A `time` plus a huge interval, and `right` with the least integer, wrap as in PostgreSQL.
- `to_jsonb(t)` in a view gains a column that `t` gains, once the view has been computed again. `pg_typeof` gives a `regtype`.
- Corrected: `jsonb` subscripts, ISO 8601's basic intervals, infinite and `NaN` frame offsets, the markers of `SIMILAR TO`, grouping
  columns that share an expression, and a `WITH` inside a recursive query.
- New: `json[b]_to_record[set]`, `json_strip_nulls`, `SUBSTRING ... SIMILAR`, `U&` strings, `normalize`, `LIKE` and integer casts for `bytea`,
  and a `LIMIT` that ends a recursion. An `OR` narrows both sides of a join.
- Every type, function, operator and system relation of PostgreSQL's that Freshet lacks gives `0A000`.

### PostgreSQL sources

- DDL that is undone before Freshet looks, and a restore from a cold copy, no longer leave views wrong. A stop for erased commits lasts until `RESYNC`.
  A server that has restarted, and lost both the slot and the log of the last commit taken, needs `RESYNC` too.
- Renames and retypes are followed. A table in doubt is copied alone while other views go on, which takes a second replication slot for a moment.
  A view that can't go on fails with `55000`, where the whole source used to stop. `freshet.changes` refuses a range across a table's second copy.
- Tables with no key are followed under `REPLICA IDENTITY FULL`. **A parent is now read with its `INHERITS` children**: write `ONLY` for the old answer.
- `CREATE SOURCE` refuses a publication that makes PostgreSQL refuse your own writes. An oversized value, or a bad byte under `SQL_ASCII` or a Windows code page, fails only its readers.
- Only the source's role can take the hold, and writers' `lock_timeout` doesn't apply to it. **After upgrading**, run `INSTALL HOLD` again to get that.
  That also cuts what the hold costs a primary. Holds are rarer, so a view over several busy sources advances less often.
- What would differ from a database that is not in UTF-8, such as `md5` of text that is not ASCII, is refused. So is a `regclass` that names your own object.
- A cluster made by `restore --new-history` has its own slots and hold. **If 0.1.0 made it**, install its hold again, and drop its old slots and
  `freshet_hold_` schema by hand unless the original cluster still uses them.
- Freshet's own passwords are prepared with SASLprep. Set one again if it has a character that SASLprep removes or refuses, such as a soft hyphen.
