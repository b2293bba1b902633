# A log that had lost its tail and grown again went unnoticed

**Found by** a model testing Kafka sources, and a model trying the suspected bugs.

**How it showed.** After the broker's folder was put back, a table kept five erased records and skipped five new ones. A table with `start = 'latest'` skipped 10 of 15 records after a truncation.

**Cause.** Only leader epochs were compared. Two starts from one copy give the same epoch, and a place that had read nothing had none.

**Fix.** Every place has an epoch, and the checksum of the record before it, which each new connection reads again. See [the entry on evidence](../kafka-evidence.md).

**Test.** `TopicLossesTest`, `LossesTest`, `lost/kafka-that-is-put-back-goes-unnoticed.py` and `lost/table-that-starts-at-the-end-misses-a-truncation.py`.

**Cost.** One batch of each partition is fetched again at each connection. The checksum is stored from cluster version 8.
