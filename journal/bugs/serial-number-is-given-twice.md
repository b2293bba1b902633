# A serial number was given twice

Scripts: `wrong/serial-number-of-a-deleted-row-is-given-again` and `wrong/serial-number-of-a-long-transaction-is-given-twice`. Found by a model testing writes.

**How it showed.** Transactions that deleted their row again all got 1. A long transaction and a short one both committed with 1.

**Cause.** The number was stored only with a net change, and two transactions conflicted only through the row's key.

**Fix.** [The last number counts as a row](../serial-numbers.md). Reading the code also showed that a big commit used its numbers up before it was sure to commit.

**Test.** `SerialKeysSimulationTest.noTwoCommitsHaveOneNumber`. **Cost.** See the design. Numbers that were given twice can't be found afterwards, except in the application's own data.
