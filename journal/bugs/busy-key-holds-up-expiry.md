# One busy key held up an upsert table's expiry

**Found by** a model testing Kafka sources.

**How it showed.** Due rows stayed for 12 s on average, against 0.4.

**Cause.** A step was void if any of its rows had changed, and the next began with the same row.

**Fix.** A step that only deletes keyed rows leaves out just those that have changed, from cluster version 8.

**Test.** `timed/one-busy-old-key-holds-up-an-upsert-tables-expiry.py`.

**Cost.** None.
