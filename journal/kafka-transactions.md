# Half a Kafka transaction

**The problem.** A table could show one record of a committed transaction without another (`wrong/view-shows-half-a-kafka-transaction.py`). A cut is each partition's last stable offset,
and another producer's open transaction holds that back in one partition only. The markers of one commit also reach its partitions at different times.

| Option | Why it is not enough |
| --- | --- |
| Read the ends twice, until they agree | They agree in the script, for as long as the other transaction is open. |
| Cut only when no transaction is open anywhere | It is right, since stable and replicated ends then agree. But two producers whose transactions overlap, as those of Kafka Streams do, would never give a frontier. |
| Move the cut back until it splits no transaction | With overlapping transactions the only such prefix may be the empty one. Even in one partition, a stable offset can lie inside a committed transaction that began earlier. |

So whole transactions and *a prefix of each partition* can't both be had with progress, and the guide promises the second.

**What would keep going** is to give up the prefix, and take each transaction's records at its commit. The connector now sees producers' ids and markers (`Unpacker`). It would have to:

- read past the stable offset, and keep open transactions' records, which may be far more than its memory;
- read every partition to its replicated end after it has seen a commit's first marker, since no marker names the other partitions;
- match markers across partitions. Only from Kafka 4.0 does each transaction have a producer's epoch of its own;
- order an upsert table's records by offset, and no longer by arrival;
- keep in its cursor which transactions are open before its offset.

It breaks the promise of a prefix, and was not built. It would also end `promise/query-lacks-a-kafka-transaction-whose-markers-are-late.py`, as soon as one marker has come.

## Two histories that look the same

Before Kafka 4.0 all of a producer's transactions have one epoch. Partition 0 has its record and a commit marker, and partition 1 has its record and no marker.

- Both records are one transaction, whose second marker is on its way.
- The first transaction has ended, and the second is open.

No fetch tells them apart, and a busy producer is nearly always in one of the two. Only its coordinator knows, which takes a right on every transactional id, and doesn't keep the offsets. So no design gives such a producer both whole transactions and progress.

## The decision

Nobody gets part of a transaction unasked. A cut that may split one is no frontier, like one that compaction has spoiled, and `transactions 'partial'` waives that.

All of a transaction is in the logs before any marker is. So when the stream comes to a cut, having taken transactional records, it reads the batch headers from there to the logs' ends. The cut is whole unless one of those producers has records there, of no later epoch.

| Option | Outcome |
| --- | --- |
| Refuse whenever any transaction is open | One busy producer would never give a frontier, nor would anything beside one forgotten transaction. |
| Move the cut back, and answer from there | A fresh read would lack committed records without a word, for as long as transactions overlap. A batch would also have to know that before it takes any record. |
| Ask for the producers' states | They have the last epoch and sequence number, which say nothing of an earlier transaction that is held back. |
| **Read the headers beyond the cut, and give the cut up** | Chosen. |

## What it costs

- A source whose producers' transactions keep overlapping stands still until it is given the option. So does one behind a busy producer from before Kafka 4.0, unless that writes to one partition.
- After a reconnection between cuts, and when a topic joins a source, nobody knows what was taken of the transactions that lie beyond the cut. The source waits until it has passed them all, be they only open. For a topic that joins, only its new tables do (`hang/new-table-behind-an-open-transaction-holds-its-source.py`).
  We first forgot the topic that joins, which a model testing the change found (`wrong/new-table-shows-half-a-kafka-transaction.py`).
- While one committed transaction is held back in part, the whole source waits.
- A cut after transactional records takes one more round trip, and what arrived since it was read is fetched twice. Topics without transactions pay nothing. This was not timed.

## What remains

Records that are in no transaction still have no order across partitions, and a one-off query that joins a topic with a database gets the causal promise without asking. A transaction over two sources, or one that was under way when a table began at the end, can show in part (`wrong/table-that-starts-at-the-end-keeps-half-a-kafka-transaction.py`).
To start at a cut that splits nothing, a table would have to read back to the oldest transaction that reaches it, and behind overlapping producers there is none. That was not built.
