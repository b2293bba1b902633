# What a Kafka table can prove

**The problem.** Models testing release 0.5.0 showed thirteen ways in which a table skipped records, kept deleted keys or answered too early, each with the source saying `streaming`. They had three roots.

1. Kafka's consumer gives no difference between an offset that is a marker and one that the cleaner has emptied. So the connector guessed, by the topic's present settings and by two constants, 0.5 s and 1 s.
2. The consumer reconnects, and follows its own idea of the leader, without saying so. Its one check, by leader epochs, passes a cluster that was put back, since both starts from a copy give the same epoch.
3. A loss that could be seen again was never logged, so a `RESYNC` could not be tied to it.

## Options

| Option | Outcome |
| --- | --- |
| Mend each: log the stop of a compacted append table, store one more epoch, end a run at its cut | It leaves the guessing. A topic that is compacted and put right during one outage would still lose records. Not built. |
| Require `min.compaction.lag.ms`, `delete.retention.ms` and `LogAppendTime` | It refuses most compacted topics, which have the default lag of 0. Not built. |
| Let every skipped offset spoil earlier cuts | A transactional topic skips one at each commit, and would have no frontier. Not built. |
| A second consumer with `read_uncommitted`, to explain gaps | It shows aborted records, but still no markers (`CompletedFetch.nextFetchedRecord`). Not built. |
| **Fetch by the clients' network layer, and walk the batches** | Chosen. TLS, SASL, versions, throttling and decompression stay the library's. |

With the batches at hand a hole is a fact. With no hole, nothing was cleaned, and no clock or setting is asked at all. The same step bounds memory by unpacked bytes, which the consumer's count of records could not.

## What was checked in Kafka's source

- The cleaner stops at the last stable offset (`LogCleanerManager.cleanableOffsets`). So whatever replaced a hole's records was stable when the hole was seen, and any later cut has it.
- A delete gets its horizon at its first cleaning, as that time plus the `delete.retention.ms` of that time (`MemoryRecords.filterTo`). A later change of the setting doesn't move it, so the stricter of old and new counts.
- A batch that is written again keeps its last offset, and its records keep their timestamps. Its own checksum changes, so the anchor is a record's.
- `ListOffsets` for the end gives the leader's present epoch. A later leader that never had a record of that epoch still answers with where the next began (`LeaderEpochFileCache.endOffsetFor`), so that epoch serves for a table that starts at the end.

## The age of a hole

Only here is a clock still needed, since a delete that is gone leaves nothing. Reading the whole topic again would need none, but that is what `RESYNC` does, and it fills every view again.
The age is the greater of what the wall clocks and the controller's ticks say. The ticks alone would not do: a restored cluster starts them afresh.

## A last record that is gone

Stopping whenever the cleaner has taken the anchor would stop most upsert tables after any long outage. At first the anchor had only the latest timestamp that was read, and the broker was asked for the first record after it.
If that lay before the place, the log was another, and the same question told `RESYNC` where an append table goes on. That was wrong: producers choose timestamps, and one record that was dated ahead hid both.

| Option | Outcome |
| --- | --- |
| Anchors at doubling distances | They only bracket the place where two logs part, so `RESYNC` would still skip records or take them twice. The cleaner can take them all. Not built. |
| Producers' ids and sequence numbers | Brokers that are put back give out the same ids again. Not built. |
| Read an upsert table again whenever its anchor is gone | Every long outage would fill its views again, and lose Debezium's long values and rows past retention. Not built. |
| **The first record of each epoch, and the table's own rows** | Chosen. |

A log only grows while one broker leads it, and a broker that starts gets a new epoch. So two logs part only where an epoch begins, and one record shows whether they share an epoch. The anchor keeps the first record's checksum
for each of the last eight. The last epoch that is shared, and its end, give the exact offset.

If the cleaner has taken both the anchor and that first record, it has been through all that was read. So each record that is left there was the last of its key, and the table must have just that row. They are compared 256 kB at a time, until one tells or 4 MB have not.
Our first rule took any other row for proof of another log. But the cleaner goes by a key's bytes and the table by its value, so a later row proves nothing.
We still let it count where no row agreed, and excused a missing row only while its table had a rule of expiry. A model testing the change stopped healthy sources by both (`hang/compaction-stops-a-source-that-has-lost-nothing.py`).
The cursor now remembers which tables have ever had one.

A timestamp can still show that a record is new, and no longer that it is old. It bounds the offset in one case: a broker that is put back with its memory, which keeps its epoch.

## Deposed leaders

A successor knows itself, so each reading also asks every live replica's broker for its metadata, in the same round trip. A majority would not do, since any one replica can be the successor.

## What the first version got wrong

A model that tried to break it found these within twenty minutes. Each has a script.

- **A new anchor's latest timestamp was a guess**, that of its batch. One older record that was dated ahead then stopped a healthy source, and made `RESYNC` count records twice. The guess now rises until the broker has no later record before the place.
- **Sixteen proofs a round** each waited behind a fetch's 50 ms, and counted as no progress, so 3,000 partitions were never read. A broker's partitions are now proved 256 at a time. Big batches go one request at a time, since one that waits behind a quota times out.
- **A hole spoiled the rows of its own fetch**, though a record that has outlasted a cleaning proves that no later one of its key was removed by it. Across fetches that proof is missing: the cleaner may have run in between, and only reading the topic twice would tell.
- **Only a new table's very first request was spared**, and not each partition's first.

## The seeded test

On release 0.5.0, `TopicLossesTest` fails for 9 of its 21 topics: two append tables and a Debezium table after compaction, an upsert table after its settings were changed, and five of seven after the broker was put back.

## Costs

- While a broker with a replica is silent and Kafka has not yet fenced it, there is no new frontier: 9 s by default. Before, that held only for a broker that led some partition. One that only Freshet can't reach stalls the source for as long as that lasts.
- Each reading has one `Metadata` request for each such broker, where it had one in all.
- Each new connection or epoch fetches one batch of each partition again. Under a quota that takes as long as those bytes do.
- Fetches have no session, so each names all its partitions.
- The cursor has about 15 more bytes for each partition, 8 for each of its last eight epochs, and a Debezium row its offset.
- `Wire`, `Leaders`, `Proof`, `Fetcher` and `Unpacker` use classes that Kafka doesn't promise to keep.

## What remains

- A `delete.retention.ms` that is lowered and raised again within one outage. The broker then has the same log and settings as if it had only been compacted: an empty offset was a delete in one history, and a record that was replaced in the other.
  Only the whole topic tells them apart, by a key of the table's that it no longer has. That would be a second reading after every outage with a cleaning, and proves nothing where retention removes keys too. It was not built.
- Brokers that are put back, once retention or the cleaner has removed every record that differs. The log is then the one that a sound broker would have. Nor does a record prove anything if it is older than its key's row, or has no row in a table whose rows expire and is no later than all that were read.
- A copy from more than eight epochs back is noticed, but `RESYNC` goes on from the start of the oldest epoch that it can tell is new, and its note says "or earlier".
