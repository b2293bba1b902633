# AND CHAIN forgot the modes of a failed block

**Seen:** after an error, `ROLLBACK AND CHAIN` began a writable, read-committed block.

**Cause:** a block without savepoints lets its transaction go at the error, and the chain asked a new one for its modes.

**Fix:** a failed block keeps its modes. As in PostgreSQL, `READ ONLY` now also ends when its savepoint is released, and the
isolation level can't be changed under a savepoint.

PostgreSQL 18 itself drops the modes that `BEGIN` gave, if the block fails before the chain, and keeps those that came from an earlier
chain. Its manual promises "the same transaction characteristics", and we follow that. `ProtocolTest` had recorded the loss, and now
compares the second case.

**Test:** `RestoredSessionsTest`. **Cost:** none.
