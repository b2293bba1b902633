# Transactions that insist spoiled each other, and held up other writers

**How it showed.** A tester who had not written the code had 32 clients send `BEGIN; UPDATE ... RETURNING n; COMMIT` for one row, and a quarter got `40001` (`query-strings-on-one-row-conflict-with-each-other`).
With 16 such clients and their gateway paused, a writer on another gateway waited for the whole 12 s (`transaction-that-insists-stops-other-writers`).

**Cause.** Two transactions that insisted did not wait for each other, so one won each round, and the others ran out of tries. Each lost try also doubled the time for which others wait for a silent one.

**Fix.** One that starts to insist waits for those that have begun on its tables. The first patience is half a second: with a whole one, the writer waited 1.0 s.

**A bug of the first fix.** A tester who had not written it sent strings that read one source and write the other, beside their mirror image (`transactions-that-insist-on-two-sources-wait-for-each-other`). They waited in a circle, and
1,988 strings in 10 s fell to 95. Now only a transaction that holds nothing at another source waits its turn. Only the script tests that.

**Test.** `BigStatementsTest.twoThatInsistTakeTurns`, seen failing without the fix. The first script passes, with no conflict in 1,025 strings of 32 clients.

**Cost.** One more field in the writers' protocol. Transactions that have conflicted twice run one at a time on a table, even on different rows. A query of over half a second may need one more try.

**Open** (the second script). A statement that has to wait for another source's replicas insists meanwhile, and writers of the rows that it has read wait as long: 4 s, for a lag of 4 s. So they do if its gateway is paused.
A single statement must never conflict, so it has to keep those rows from changing at some point. To read the other source first would put the two reads at no one moment. No other fix was tried.
