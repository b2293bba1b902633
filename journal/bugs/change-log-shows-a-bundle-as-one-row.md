# `freshet.changes` took a bundle for one row

No release had it. A reviewer found it by reading.

**Cause.** An append table stores up to 127 rows [as one](../append-tables.md). Views and expiry unpack those, and the reader of the log did not. No test read the changes of an append table.

**Fix.** `Bundles.unpack` gives that reader single rows. Expiry cuts a bundle up and moves the rows that stay to new keys, so those are matched within the transaction and left out.

**Test.** `KafkaSourceTest.theChangesOfAnAppendTableAreThoseOfItsRows`.
