# A table that starts at the end keeps half a Kafka transaction

Script: `wrong/table-that-starts-at-the-end-keeps-half-a-kafka-transaction`. Found by a model testing the fixes.

**How it showed.** A transaction wrote -100 and 100 to two partitions and committed, with the second behind another producer's open transaction. A table was then made with `start = 'latest'`. It got the 100 alone, for good. With nothing open, it got neither.

**Cause.** The table starts at each partition's stable end, and `Wholeness` isn't asked whether that cut splits a transaction. [The design](../kafka-transactions.md#what-remains) names this, and the guide doesn't.

**Fix.** None yet.
