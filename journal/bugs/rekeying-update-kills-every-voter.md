# An `UPDATE` of keys kept its rows on the heap

**How it showed.** `UPDATE t SET id = id + n` on a big table ended each primary in turn.

**Cause.** Rows whose keys change are put back last, and waited in a list. The writer also took the request to every new primary.

**Fix.** They wait in a map that spills. An `UPDATE` also gives up its turn once its rows have grown by a megabyte, and the values that a transaction has looked up spill. `LeaderWriter` takes a request back when two leaders have been lost with it.

**Test.** `BigStatementsTest.rowsThatWaitForTheirNewKeysSpill` and `aRequestIsNotTakenToAThirdPrimary`.

**Cost.** An innocent request that sees two leaders go gets `57P03`.
