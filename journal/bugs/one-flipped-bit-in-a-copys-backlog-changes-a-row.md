# A flipped bit in a copy's backlog

**How it showed.** One row had other text than in PostgreSQL, on every node, and nothing was logged.

**Cause.** The changes that wait while a table is copied were read back from their file unchecked.

**Fix.** Each block's length and CRC stay in memory. A block that fails them counts as a change that edits can't express, so the table is copied from a later snapshot.

**Test.** `BacklogTest`.

**Cost.** A CRC of each 128 KB, twice.

**Since.** [A copy](../capture-in-chunks.md) no longer has a backlog, so the file, its test and the script are gone.
