# Transactions that insist spoiled each other, and held up other writers

**How it showed.** A tester who had not written the code had 32 clients send `BEGIN; UPDATE ... RETURNING n; COMMIT` for one row, and a quarter got `40001` (`query-strings-on-one-row-conflict-with-each-other`).
With 16 such clients and their gateway paused, a writer on another gateway waited for the whole 12 s (`transaction-that-insists-stops-other-writers`).

**Cause.** Two transactions that insisted did not wait for each other, so one won each round, and the others ran out of tries. Each lost try also doubled the time for which others wait for a silent one.

**Fix.** One that starts to insist waits for those that have begun on its tables. The first patience is half a second: with a whole one, the writer waited 1.0 s.

**A bug of the first fix.** A tester who had not written it sent strings that read one source and write the other, beside their mirror image (`transactions-that-insist-on-two-sources-wait-for-each-other`). They waited in a circle, and
1,988 strings in 10 s fell to 95. Now only a transaction that holds nothing at another source waits its turn. Only the script tests that.

**Test.** `BigStatementsTest.twoThatInsistTakeTurns`, seen failing without the fix. The first script passes, with no conflict in 1,025 strings of 32 clients.

**Cost.** One more field in the writers' protocol. Transactions that have conflicted twice run one at a time on a table, even on different rows. A query of over half a second may need one more try.

## One that was itself held up

A statement that had to wait for another source's replicas insisted meanwhile, and writers of the rows that it had read waited as long: 4 s, for a lag of 4 s. So they did if its gateway was paused.
A single statement must never conflict, so it has to keep those rows from changing at some point. To read the other source first would put the two reads at no one moment.

| option | why, or why not |
| --- | --- |
| Never grant more than half a second | A statement that computes for longer would never commit on busy rows. |
| Read the other source at its primary, and insist there too | It holds up that source's writers instead, and showing that both reads were of one moment still needs its replicas. Not built. |
| **Tell working from waiting** | A writer signals every 100 ms while it insists, and half a second of silence ends that. A job gives way after 400 ms for which a replica had not replayed its position, or its view was stalled. |

The script's longest waits are now 0.5 s with the pause and 0.4 s with the lag (`17be12e6`, one run). `BigStatementsTest` has the source's half of each.

**Cost.** While that lag lasts, a statement that reads busy rows is run again and again, until its timeout.
A wait for the controller to give a moment doesn't count as being held up.
