# A write that joined a source that was away waited without a word

Script: `hang/write-that-joins-a-source-that-is-away-waits-without-a-word`. Found by a tester who had not written the code, while trying [the fix for orphans](transaction-that-writes-sees-orphans.md).

**How it showed.** A lone `INSERT ... SELECT` joined a table of its own source with one view of a source whose voters were paused. It waited until `statement_timeout`. Before that fix it took the view's last rows at once.

**Cause.** It needs a moment of both sources, without which it could commit a state that never existed. The moment's `40001` names the cause, but a lone statement was run again after every `40001`, without end.

**Fix.** `Absences`. A try whose moment lacked a source is told from one that conflicted. Once the same source has been lacking for 5 s, which is what a read gives a PostgreSQL source, the statement fails with `57P03` and names it.
Such tries are 50 ms apart, and don't count towards going first, so they hold up no other writer.

**Rejected.** The view's last rows would bring the wrong answer back. Passing the `40001` on would break "a single statement never conflicts", at every election of the other source.

**Test.** `ReadsAtThePrimarySimulationTest.aLoneWriteWaitsOnlyAWhileForASourceThatIsAway`, whose case with a view was seen failing without the fix. The script passes.
On real processes `UPDATE`, `DELETE ... USING` and `RETURNING` gave the same error after 5 s, and a write went through once when the source came back after 2 s.

**Cost.** A lone write no longer outlasts an outage of over 5 s of a source that it joins. A PostgreSQL source gets 10 s, since its first try waits too, and counts as away while it is [over a second behind](read-fails-while-a-source-is-behind.md).
A query string or pipeline of several statements was left as it was, and [mended later](query-string-that-joined-a-source-that-was-away-conflicted.md).
