# Expiry let a key's older record come back

**Found by** a model testing the clients and connectors.

**How it showed.** An order was open in one partition and closed in another. The closed row expired before the first partition had been read, and the order was then open for good.

**Cause.** Expiry deletes a row with its stamp, so the older record passed for the key's first.

**Fix.** A step of expiry waits until its table has read every partition up to the end that it had when the step was found. Other tables go on meanwhile. Keeping the stamp as a tombstone would need no wait, but the table would then never forget a key.

**Test.** `KafkaSourceTest.aKeyExpiresOnlyOnceItsOlderRecordsHaveBeenRead`, and `wrong/expiry-lets-a-keys-older-record-come-back.py`.

**Cost.** In an upsert table with several partitions, each step takes a batch or two longer. A source that has no room to catch up keeps the stamps after all. At first it waited for ever, which a model that tried to break the fix showed with `hang/full-source-never-expires-an-upsert-table-of-two-partitions.py`.
