# A batch was cut by its changes alone

**How it showed.** A few hundred commits that each returned 250 kB stopped the primary, with a command that was too big.

**Cause.** An entry also carries each commit's receipt, with its rows.

**Fix.** Receipts count toward a batch's megabyte.

**Test.** `BigStatementsTest.commitsThatReturnMuchAreNotGatheredIntoOneEntry`.

**Cost.** None.
