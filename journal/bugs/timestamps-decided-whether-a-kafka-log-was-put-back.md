# Timestamps decided whether a Kafka log had been put back, and where

**Found by** a model that tried to break the first proofs of Kafka's logs.

**How it showed.** One old record was dated ahead, and the brokers were put back to an earlier copy. An upsert table then lacked a key and kept an erased one, with no stop. `RESYNC` of an append table skipped new records.

**Cause.** A record counted as new only if it was later than all that had been read.

**Fix.** Logs are compared by the first record of each leader's epoch. If the cleaner has taken that, the records that it has left are compared with the table's rows. [The entry on evidence](../kafka-evidence.md#a-last-record-that-is-gone) has the options.

**Tests.** `TopicLossesTest.noTimestampShowsWhereALogWasPutBack`, `lost/one-record-dated-ahead-hides-brokers-that-were-put-back.py` and `lost/resync-skips-records-after-one-that-is-dated-ahead.py`.

**Cost.** Up to 64 bytes more in the cursor for each partition. A partition whose last record has been cleaned takes about four more requests at a connection.
