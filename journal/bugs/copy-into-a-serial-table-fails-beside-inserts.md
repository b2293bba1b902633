# A `COPY` into a serial table failed beside inserts

Script: `promise/copy-into-a-serial-table-fails-beside-inserts`. Found by a model testing writes.

**How it showed.** A lone `COPY` that named no key gave `23505`, while another session inserted a row every 20 ms.

**Cause.** Each insert took the load's first number, and spoiled its workspace. Sending the load again took several requests, between which it was spoiled again, and only a history on disk ever insisted.

**Fix, options and cost.** See [serial numbers](../serial-numbers.md).

**Test.** `BigStatementsTest.aLongLoadOfASerialTableEndsThoughOthersKeepInserting`.
