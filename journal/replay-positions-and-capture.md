# Replay positions and exactly-once capture

## The problem

Views are computed from replicas that may lag by 30 s, die or come back with an old disk. Each change must reach each view
once, and a view must be able to say exactly which changes it holds. Before designing this we went through a survey of how
production systems do it. What follows is from that survey's notes on their manuals and source code. We ran none of these
systems for this entry.

## What others do

### Saying how far a replica is

| system | position | the trap |
| --- | --- | --- |
| PostgreSQL | A log offset, of which a standby has two: received and replayed. | Only the replayed one describes what can be read. A promotion forks the log, and waiting for a bare number can succeed on the wrong fork. Commits can become visible in another order than the log's. |
| MySQL | A set of transaction ids. | Parallel apply leaves holes unless commit order is preserved, so "the highest id" means nothing. |
| CockroachDB | A timestamp, closed at a log index. A follower must reach the index first. | It trails by 3 s by default. |
| TiCDC | The least resolved timestamp over all regions. | One slow region stalls everything. |

### Delivering each change once

| system | method | the trap |
| --- | --- | --- |
| PostgreSQL slots | The consumer confirms positions, and the server trims behind them. | A crash can move a slot back, so changes repeat. A stream silently starts at the confirmed position even if an earlier one was asked for. By default only the old key is logged, not the old row. |
| Debezium | Resumes from stored offsets. Snapshots go chunk by chunk, interleaved with the log. | At least once, unless Kafka's transactions are added. A table in mid-snapshot is in no state that the source ever had. |
| Flink | Checkpoints hold pending sink transactions, and recovery commits them. | A sink transaction that times out first is lost. |
| Kafka | Offsets commit with the output, and an epoch fences the previous producer. | It covers only writes to Kafka. |
| Materialize | A durable map from its own time to source positions, and an append that succeeds only at the expected frontier. | After a lost reply, a retry collides with its own success unless it carries a token. Each source has its own map, so a join across sources is at no real moment. |

Two things recur. Nobody gets exactly-once from delivery: those who have it store the position in the same atomic write as
the result, and let reads repeat. And most traps are a number that means less than it seems to.

## What we took

| lesson | in Freshet |
| --- | --- |
| Only replayed data counts. | A read names its last position, and waits on the replica until that is replayed. There is no "read what you have". |
| A read must prove its range. | It ends with "complete" or "not kept". It never starts later than it was asked to. |
| Never show what a failover can erase. | Replicas are sent committed entries only, and a moment reads only acknowledged positions. |
| A position belongs to a history. | Each entry carries a hash of all before it. A replica serves nothing until the primary has matched it. A restored cluster numbers from a fresh base. |
| Visibility order must be log order. | The primary runs transactions serially and answers in order. |
| Log whole rows. | Each change has its old and new row. That gives retractions to views, undo to a deposed primary, and snapshots at past positions to replicas. |
| Store the position with the result. | Sources keep nothing for their readers: no slots, no confirmations. The view store applies a delta only at the frontier where it starts. |
| A retry needs a token. | Each commit is logged with a receipt, so a writer's repeat is answered instead of run. |
| Snapshots must be exact. | One is the state at one position, and can be resumed on another replica by key hash. |

## What we left

- **Slots.** They guarantee that a slow consumer never loses its place, and let it fill the source's disk. We keep 15 minutes
  for everyone, and a view that falls behind that is rebuilt from a snapshot.
- **Snapshots interleaved with the log.** They exist because the database can't hold a long snapshot cheaply. Our tables are
  copied on write, so an image costs one reference for each page.
- **A snapshot as the present rows plus negated later changes.** It sums to the right thing with no memory, but it feeds
  operators rows that never existed at that position, and its order differs between replicas. We lay the old rows over the
  image instead.
- **Feeding replicas from followers.** It would spare the primary two copies of the log, about 10 MB/s at Lumen's load. But a
  follower that is cut off looks the same as an idle source, and it learns of commits a round later.
