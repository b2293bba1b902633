# Receipts piled up behind one open request

**How it showed.** Beside one slow statement, voters ran out of memory, some again at each start.

**Cause.** A receipt went only when every earlier request of its writer had been answered.

**Fix.** After each megabyte of receipts the writer says which requests are still open, and the source logs that. A checkpoint of an earlier release keeps the rows of only a quarter of the heap's worth of receipts.

**Test.** `BigStatementsTest.receiptsGoThoughAnOlderRequestIsOpen`. `ReceiptsTest` loads such a pile.

**Cost.** A new kind of log entry, a few times a second under full load.

**Upgrading.** A cluster that the script had broken on 0.2.0, with two voters out of memory, started with the fix, kept its rows, and took a write and a new view. That was tried once.
