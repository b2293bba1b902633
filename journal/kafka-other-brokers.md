# What a sink may assume of its brokers

Each of these was an assumption that held on a default Kafka broker, and was never checked.

| Assumption | How it failed | Now |
| --- | --- | --- |
| A record takes one offset, a commit another, and nothing else does | Redpanda writes a marker as a transaction joins a partition. With one added on a real broker, 0 of 20 rows arrived (`hang/broker-that-marks-the-start-of-a-transaction-keeps-a-sink-from-starting`). | Offsets that were skipped are read before the commit, aborted records included. If they hold none, the sink goes on. It was not run on Redpanda itself. |
| A topic takes 8 MB | The one that the sink made took 1 MB. Each try wrote and aborted 20,000 other rows, 56 MB in 40 s (`promise/row-over-a-megabyte-makes-a-sink-flood-its-brokers`). | The sink makes it with `max.message.bytes`, unless a policy refuses that. The biggest record goes first, and if it has over 64 kB the rest wait for its answer. |
| A transaction may take 10 minutes | With a lower `transaction.max.timeout.ms`, `CREATE SINK` succeeded and the sink never started. | It steps down from 10 minutes to 10 s until the brokers agree. |
| Who may read a topic may write it | `CREATE SINK` succeeded without the right to the transactional id, and a missing `Create` gave only "Authorization failed". | It asks for the topics' authorized operations, starts a producer, and names the right. |

## Choices

- **Gaps.** To allow one more offset for each transaction would let one foreign record pass on Kafka. Reading costs a fetch for each commit on brokers that leave gaps, and nothing on others: that consumer connects only when it is used.
- **Sizes.** Comparing with the topic's `max.message.bytes` needs `DescribeConfigs`, which is optional, and a guess at a batch's overhead. Letting the broker judge one record needs neither. Only rows of over 4 kB are encoded an extra time to find it.
  A repair is one transaction of many pieces, so there the pieces before such a row are still sent at each try, with the long pauses that follow a failed load.
- **The timeout.** The brokers' setting needs a right on the cluster. The client reports the refusal as a bare `KafkaException`, while every error that it expects has a class. So any bare one steps down, and the last is reported.
- **The transactional id.** Starting a producer fences the topic's holder, so a statement does it only if the progress names none, or a released one. `DescribeTransactions` fences nobody, but shows only `Describe`, and nothing of the timeout.
