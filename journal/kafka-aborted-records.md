# A topic ends on the view's values for every consumer

## The problem

Kafka's consumers read aborted records by default. A gateway died while it sent a transaction, the rows changed back, and its successor wrote only what differed from the committed records. 648 keys ended on aborted values
for good, while the sink was current (`wrong/default-consumer-keeps-a-sinks-aborted-values-for-good`). The guide had only a warning in bold.

No producer can keep such a consumer from seeing an aborted record. It can make sure that none is the last of its key.

## Options

| Option | Verdict |
| --- | --- |
| Write without transactions | Consumers that ask for `read_committed` would lose "each change once", and the sink its fencing. |
| Load after every abort | The least code. But a busy sink nearly always dies within a transaction, and a load reads the whole topic, which before compaction can be many times the view. Takeovers would be unbounded. |
| In the claim, look the aborted keys' committed values up in the topic | A key that was being inserted has none, which only a whole reading shows. And every key would go new, old, new. |
| Put the previous value in each record's header | Doubles every record for a rare case. |
| Read only the tail, and take the values from the view | Chosen. |

## How it works

The progress says where each partition's last committed record ends, so what lies after it was aborted. A claim reads that. Most of those keys are in the first transaction anyway, since the same changes are sent again. The rest have not changed, so
their rows are among those that the holder has just read to count the keys. Only then are those rows gone through a second time. A key that isn't there gets a tombstone.

It needs no new stored state. The repair is in the first transaction that moves the offsets, so a holder that dies before that leaves the same tail, only longer. The transaction is made even if the view has not changed.

A first load commits piece by piece, which can bury aborted records under later ones. So a load doesn't go by the tail. It reads the topic twice, once with aborted records, and sends a key if either reading differs. That also mends what 0.4.1 left.

A `read_committed` consumer now gets some records that change nothing. They have the header `freshet.repeat`. The checker had refused any such record. It now demands that a record has that header exactly if it changes nothing.

## What remains

If the sink is away until compaction has removed the aborted records, its successor [writes those partitions' keys again](bugs/compaction-hid-aborted-records-from-a-sink.md). It can't know of an aborted key that the view lacks: the topic, the progress and the view are then the same whichever keys were aborted.
The keys would have to be committed somewhere before they are sent. That is a second transaction before each that inserts a row, with all its new keys, and was not built.
