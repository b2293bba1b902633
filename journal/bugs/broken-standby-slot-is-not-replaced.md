# A slot that can't be decoded

**How it showed.** Every try ended with "could not map filenumber", and the operator was told to mend a row.

**Cause.** A standby's slot can lose catalog rows that it needs without being invalidated. Every internal error was taken for a value that can't be sent.

**Fix.** Three internal errors with no progress in between bring a new snapshot.

**Test.** `PostgresHistoriesTest.aSlotThatCannotBeDecodedIsReplaced`.

**Cost.** That snapshot.
