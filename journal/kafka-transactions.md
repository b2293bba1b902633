# Half a Kafka transaction (open)

**The problem.** A table can show one record of a committed transaction without another (`wrong/view-shows-half-a-kafka-transaction.py`). A cut is each partition's last stable offset,
and another producer's open transaction holds that back in one partition only. Nothing below was built or measured.

| Option | Why it is not enough |
| --- | --- |
| Read the ends twice, until they agree | They agree in the script, for as long as the other transaction is open. |
| Cut only when no transaction is open anywhere | It is right, since stable and replicated ends then agree. But two producers whose transactions overlap, as those of Kafka Streams do, would never give a frontier. |
| Move the cut back until it splits no transaction | With overlapping transactions the only such prefix may be the empty one. Even in one partition, a stable offset can lie inside a committed transaction that began earlier. |

So whole transactions and *a prefix of each partition* can't both be had with progress, and the guide promises the second.

**What would work** is to give up the prefix, and take each transaction's records at its commit. The connector now sees producers' ids and markers (`Unpacker`). It would have to:

- read past the stable offset, and keep open transactions' records, which may be far more than its memory;
- read every partition to its replicated end after it has seen a commit's first marker, since no marker names the other partitions;
- match markers across partitions. Only from Kafka 4.0 does each transaction have a producer's epoch of its own;
- order an upsert table's records by offset, and no longer by arrival;
- keep in its cursor which transactions are open before its offset.

That would also end `promise/query-lacks-a-kafka-transaction-whose-markers-are-late.py`, as soon as one marker has come.
