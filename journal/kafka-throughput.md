# Half a million events a second

**The problem.** The aim is 500,000 JSON events of 200 bytes a second for five minutes, over 200,000 uneven keys, through a latest-position view and a windowed count, with a p99 of 250 ms from the
broker's acknowledgement. **It is missed.** Freshet takes 368,000 a second for a minute, and less as the table grows.

These are single runs of `freshet bench-events`, on one machine with 32 AMD EPYC vCPUs, its broker included. Its disk had 52 GB free, too little for five minutes.

## The limit

This is counted, not measured.

| Work | A second | Cores |
| --- | --- | --- |
| Parse, at 1 µs a record | 100 MB | 0.5 |
| Write rows of about 45 bytes to three logs | 70 MB | 0.2 |
| Insert them into five copies of the table, at 0.3 µs | 2.5 million | 0.75 |
| Two views, at 0.5 µs a row each | 1 million | 0.5 |

So two cores could do it. But nothing expires: five minutes leave 150 million rows, about 7 GB in each copy, beside 32 GB in the topic.

## Runs

| Build | Load | Result |
| --- | --- | --- |
| The latest-position view keeps every event | 55 s | It had shown 90% of 27.5 million events after 90 s, and was stopped. |
| It keeps [only each key's first rows](#what-was-changed) | 55 s | 368,000 a second. All 692 frontiers were right. Freshness p50 2.8 s, p99 13.8 s. |
| The same | 176 s | It had shown 66% of 88 million after 226 s, and was stopped. The disk was about full, with 44 GB of Freshet's and 18 of the broker's. |

## Where the time goes

This is the second run. The worst freshness was about a second in its first stretches, and then rose to 13.9 s.

| Stage | p50, ms | p99, ms |
| --- | --- | --- |
| Until a moment has the record | 234 | 13,489 |
| The gate | 16 | 357 |
| Computing | 101 | 1,091 |
| Applying | 154 | 3,322 |
| Delivery | 0.7 | 2.3 |

The brokers' own acknowledgement took 6 ms, and 17 at p99. Freshet used 19.3 cores, ten times the limit. The last column is from a profile of the third run, at about 100 s.

| Role | Cores | Mostly |
| --- | --- | --- |
| Workers | 10.6 | No one thing: filling and hashing rows, the heads of the top-k, and writing and probing spilled files |
| Capture | 5.8 | Inserting into hash pages, then compressing checkpoints, then sorting spills. Parsing is small. |
| Stores | 1.9 | Hashing and pages |
| Gateways and controllers | 1.0 | |
| The driver and the broker | 1.4 | |

The tail is before the moment, with a third of the machine idle, which points at capture's log. What that waits for was not measured. In the third run, stores' syncs took 0.3 to 1.4 s.

## What was changed

A top-k kept all its input, in case the first row was taken back. An append table takes none back, so over one it now keeps only each key's first rows (`AppendOnly`). A table whose rows expire
must not count as one.

## What stood in the way

[A later entry](append-tables.md) deals with both.

1. **An append table is kept as a hash table,** five times over. Each row is a random insert, is sorted again to spill, and is compressed again by every checkpoint. Its rows come in the order of
   their offsets, so sealed runs would do: written once, shared by checkpoints, and dropped whole when they expire. Design that together with expiry.
2. **Workers still spill,** though neither view should need more than its keys. Which state does that is not yet known.
