# Capture as a state machine

## The problem

Fifty of the journal's bugs cite tests that need real PostgreSQL servers. The feeder was 11,000 lines of threads, JDBC and real clocks. The one
simulation of capture replaced all of it with a 150-line double, so no simulation ran any of its decisions, and none had a view over a followed table.
Chunks that resume would have added the most delicate logic so far to that untested part.

## Where to cut

These were weighed on paper. Only the last was built.

| The cut | Why not |
| --- | --- |
| At SQL: the simulator answers each query | It would run nearly everything, but the model would be a second PostgreSQL, with catalogs, locks and log files. The old bugs were mostly wrong beliefs about the server, which a model would share. |
| Keep the threads, and schedule them in the simulator | It needs a scheduler for blocking code, which nothing else here has. And a second connector would still have to write the log itself. |
| **At what any upstream can promise** | The connector's own proofs stay out of the simulation. |

Capture decides what is logged and in which order, which chunks are read, when a table may be shown, when views are planned again, and when to try again. The connector
chooses a server, proves its history, and says which tables the stream still accounts for. Those differ wholly between upstreams, and stayed as they were.

## Pull, not push

The old feeder thread wrote the log, and so did each copy's threads. Now capture asks for one batch at a time, and changes the tables' description only while it has asked for none.
So the description has one writer at any instant, with no lock, though both sides change it: the connector for DDL, and capture when a copy ends. The price is two hops between
threads for each batch, about 25 times a second.

## Positions of capture's own

A dropped partition's deletes need a position, and the upstream gives them none.

| Position | Why not |
| --- | --- |
| That of the next commit | `freshet.changes` would show them inside somebody's transaction. |
| Just before the next commit | A crash in between leaves the head inside that commit's record, and a new stream would take it for logged. |
| Capture numbers all commits itself | Clients compute positions from `pg_current_wal_lsn()`. |
| **The head plus one** | Upstream positions must be even. PostgreSQL's are multiples of 8, and another connector can double its own. |

The connector is told the head without its last bit, so it never sees such a position.

## Can the simulation fail?

It breaks four rules of copying, one at a time, and needs wrong rows from each: a chunk that overtakes the stream, one that misses a commit which is decoded and not yet visible,
a snapshot that is taken for a prefix of the log, and a renaming that goes unreported. All four are caught. The first version passed at its first run. Two later changes did not, and were mended before they landed:

- Capture asked the stores which views they had frozen on its source's own loop, which speaks only that source's protocols. The source stalled for good.
- A fast path logged a chunk's inserts as they came, though the voter had put them beside the table. Replicas wrote them into the table itself, and crashed.

Two it missed, and real servers showed:

- Retired views went on stepping over a table that was set aside, whose new rows no logged change accounts for. No answer was wrong, but their groups were rebuilt again and again. They are now frozen too.
- A change of partitions no longer changed its table's definition, so it was not among the DDL that a later run of the server must prove. A failover that erased an `ATTACH` went unnoticed. The model erases nothing that has been shown.

## The choice of a server

`FailoverModelTest` runs `Survey` and `History` against four model servers whose records never repeat, with rival promotions, silences and lost slots. No choice may hide a lost commit, no stop may be needless, and healthy servers must be chosen.
3,000 seeds passed at once. With the promotions' digests left out it fails, as it should. It is a test of those two classes alone: the proofs from log files, and `Evidence`, still run only against real servers.

## Left over

- `PostgresSourceDef` still has PostgreSQL's servers and publication, and `Upstream` its oids. The gateway is given a `SourceAdmin`, and no longer depends on the connector.
- Outside the connector, about 40 files of the product still name one of those two records. Both are in the stored catalog, so hiding their fields is a change of format.
- The connector's own decisions are still threads and JDBC, which only real servers test: `Evidence`, the proofs from log files, and the decoder with its drafts.
- `TableNames` still invents names in place of the upstream's schemas, and `FollowedNames` and `UsedNames` still ask the primary. Both are released behaviour.
- The probe is wired into the controller by itself. `Timeline`, `Visibility` and `Mark` are in the interface in PostgreSQL's shapes. MySQL could fill them. Kafka would need a cursor of its own on each batch.
