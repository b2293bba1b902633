# Sinks keep their state in their targets

**Problem.** Services want a view pushed into PostgreSQL or Kafka, exactly once, through kills, long pauses and targets that lose commits.

**Chosen** (`c2f4851c`). A sink is a subscriber on a gateway. Its frontier is in the target, in the rows' transaction, so there is one way to recover:
claim, read the frontier, go on. The lease only saves work. The options below were weighed on paper unless they have a figure.

| Option | Why not |
| --- | --- |
| Run sinks on workers or store leaders | Both would need resuming, merging and the handover between definitions, which the mirror has. A library's threads and buffers would also share a heap with a voter. |
| Log the leases | Nothing is safer for it, since the target fences. Only tokens must never repeat, and the series of transaction ids already give that. |
| Stop reading while the target is busy | A load that outlasts the history would be followed by another, for ever. Pending changes are summed and spill instead. |
| Count keys for PostgreSQL too | A successor must read the whole view first. With 5 million rows, Kafka's takeovers, which do, took 4.3 and 4.9 s, and PostgreSQL's 1.8 and 1.9 s. So it counts only after the index has refused a key. |
| Rename the staged table into place | It saves one copy of the rows. But a `REPEATABLE READ` reader whose snapshot is older would see only the first pieces, and grants and triggers would be lost. |
| `INSERT ... ON CONFLICT` | It hides a second row with a key, and rows that somebody deleted. Plain statements with exact counts show both. |
| Store every frontier | A target that is also a source would feed itself at the rate of moments. |
| Note how far a Kafka load came | The repair has to read the topic anyway, and that resumes a first load too. |
| Take over any table | A mistyped name would delete somebody's rows. |

**What failed.** The first version passed its tests against real servers and 16 seeds of the simulation, and had two bugs. Both were in the real targets, which the simulator replaces
with a model, and both were found from outside within minutes (`485ae7b7`).

- A repair trusted the unique index to find a repeated key. For a key that the table already has, `UPDATE ... FROM` takes any one staged row and inserts none, so the sink
  called a wrong table current. It now compares the two counts.
- To spare a rightful holder, a Kafka claim read the progress once before fencing, up to the high watermark. A killed holder's open transaction blocks just that, until
  somebody fences it. The first reading now stops at the stable offset.

**A wrong measure.** The benchmark first timed every commit until the target's stored frontier held it, on the guess that Lumen's views change in nearly every step.
That gave a median of 47 ms and a p99 of 382 ms (434 ms with half the sinks in Kafka). But a commit that changes no row waits for the view's next change. The benchmark now
times the steps that change rows, as it does for subscribers, and keeps the other figure as `sink_progress_p99_ms`.

**Figures.** Single runs on 32 cores that ran nothing else.

| `6ac6dbb3`, Lumen for 30 s | no sinks | 10 tables | 5 tables, 5 topics |
| --- | --- | --- | --- |
| Subscribers' p99 | 76.5 ms | 70.8 ms | 71.8 ms |
| Gateways' cores | 4.62 | 4.62 | 4.78 |

| 5 million rows | `COPY`, no index | `COPY`, keyed | first load |
| --- | --- | --- | --- |
| `6ac6dbb3`: binary `COPY`, encoded on four threads | 7.3 s | 11.1 s | 18.7 s, and 16.1 s into Kafka |

The server writes each row twice and then builds the index, so a staged load can't be as quick as one `COPY`. Staging through several connections was not tried.

## A namesake lost its rows

A table counted as a sink's if `freshet_progress` had a row for its name, and that row outlives the table. So a user's later table of that name was "repaired" to equal the view (fixed in `2f4046ff`).
A topic that was made again had the same hole.

| What tells the table | Why not |
| --- | --- |
| Its file number, which was stored already | `VACUUM FULL` changes it, and the sink would then refuse its own rows. |
| Its oid as a number | A dump changes it. |
| A comment, or the name of its index | Only the table's owner may set those, and a sink need not be that. |
| **A `regclass` column, set by the first load** | A dump writes it as a name, and reads it back as the new oid. |

## A gateway that can't reach the view

It went on renewing its lease, and the sink stood still. To move every sink that lags would pass them round whenever a source is down, and each move of a topic counts its keys again.
Having standbys report their moments needs a message for each sink and gateway. So the holder decides: after 2 s with no news and no reason, it asks the stores, and gives the sink up if the view's store is silent while the controller knows of no stall.

## Three brokers

`sink-brokers.py` was the first run over TLS and SCRAM, with replicas, and with a first load whose holder is killed. It found no wrong record. A certificate of another authority was refused, but with only
"Path does not chain with any of the trust anchors", so the message now names the handshake and the options. After a broker is killed the sink is current again in 10 to 15 s, of which Kafka's controller waits 9 for the broker's session to end.

## A commit that overtook its progress

The checker found one transaction in about 15,000 whose rows were committed with no record on the progress topic. The sink had sent that record and called `commitTransaction`, which is meant to flush first.
But in `kafka-clients` 4.4.0 the sending thread asks whether any batch is unsent, and only then takes the lock under which it looks for a commit. A `send` and a commit that both fall in between would pass the record by.
That is read from the client's code, and was not reproduced. The sink now waits for the broker's answer to that record before it commits.

## A topic's takeover

| 5 million keys, one quiet run each | after a kill | after a pause |
| --- | --- | --- |
| At first | 4.3 s | 4.9 s |
| Standbys load the client beforehand; the counts' map is sized at once, and prefetched | 4.1 | 4.2 |

The guess had been that the map's growth was most of it. A profile then had 2.2 s on the sinks' loop: 0.6 to merge the mirror's runs, 0.5 to find keys, and 1.0 in the map. The first two now run on other threads.
The time still grows with the view. Counts that standbys kept up would end that, at the price of that memory on every gateway.

A load of a table took 11.0 s in the same run, where `COPY` took 8.4 s into the keyed table and 4.6 s into one with no index. The server's `INSERT` took 3.0 s and the index 1.2.
The rest goes on the gateway's fetching and sorting of a view that nobody had read, and on staging.

## Three runs

All at `1c0436c9`, on 32 cores that ran nothing else.

| 5 million rows, in seconds | | | |
| --- | --- | --- | --- |
| `COPY` with no index, and with the key | 5.3, 10.0 | 4.8, 8.8 | 4.8, 9.3 |
| A table's load, and a topic's | 12.2, 15.1 | 11.4, 13.6 | 12.5, 15.1 |
| A table after a kill, and a pause | 1.9, 1.8 | 1.9, 1.9 | 1.9, 1.9 |
| A topic after a kill, and a pause | 3.1, 3.1 | 3.3, 3.6 | 3.6, 3.7 |

| Lumen for 20 s, p99 in ms | 10 tables | 5 tables, 5 topics | the same, with 3 cores withheld |
| --- | --- | --- | --- |
| From a commit that changes rows to the target | 72 | 147 | 169 |
| From any commit to the stored frontier | 409 | 529 | 489 |
| Subscribers | 71 | 140 | 239 |

**With topics, the subscribers' p99 was not within a tenth of its usual 68 ms.** The broker and the benchmark's consumers shared the machine, and had warmed up for only 15 s, but the cause was not looked for. No run without sinks was made beside these.
