# A rollup of an upsert table's errors counted twice after RESYNC

**Found by** a model testing Kafka sources.

**How it showed.** Five bad records counted as 10.

**Cause.** Any declared table without a key passed for an append table, but an upsert table's errors are read again with it.

**Fix.** Such a rollup is refused, as one of the upsert table is. The guide never offered it.

**Test.** `KafkaSourceTest.rowsComeToExpireUnderAViewThatKeptOnlyTheFirst`, and `wrong/rollup-of-an-upsert-tables-errors-counts-twice-after-resync.py`.

**Cost.** One that exists stays, and has to be dropped by hand.
