# Many small tables or views never spilled

Also `many-small-views-kill-the-stores` and `small-tables-block-every-load`.

**How it showed.** Thousands of small tables or views ended every voter, replica or store, and again at each start. A few hundred made a source refuse every load.

**Cause.** A map under 1/256 of the budget was never spilled, since each gets a RocksDB of its own.

**Fix.** Small maps spill together, into a [pack](../../docs/internals/storage.md#small-maps). That goes for open transactions too, so the refusal for too many small ones is gone. Letting any map have a RocksDB was rejected: thousands of them cost files, native memory and a sync each at every checkpoint.

**Test.** `PacksTest`. `StatementsTest` expected that refusal, and now expects the transactions to spill.

**Cost.** A packed map is written whole each time that it spills. Checkpoints name a slot for it.

**Upgrading.** A cluster that the script had broken on 0.2.0, at 4,329 tables, started with the fix, kept its rows, and took a write and a new view. That was tried once.
