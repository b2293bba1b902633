# A query string that joined a source that was away conflicted

Script: `promise/query-string-that-joins-a-source-that-is-away-conflicts`. The developer of [the fix for a lone write](write-that-joins-a-source-that-is-away-waits-without-a-word.md) had noted it, and another confirmed it.

**How it showed.** Two inserts, of which one joined a view of a source whose voters were paused for 2 s, gave `40001`, as one query string and as one pipeline. The manual says that such writes never conflict.

**Cause.** A moment that lacked the source counted as a conflict, and the gateway's 20 tries followed each other at once.

**Fix.** `Rerun.outlastAbsence`. Before it runs such a transaction again, the gateway takes moments until one has the source. After 5 s it reports `57P03` in the failed statement's place.
The wait can be cancelled, `statement_timeout` limits it, and the transaction stops going first meanwhile. A read-only transaction, and a block whose `COMMIT` has not arrived, get `40001` as before.
The wait comes only between a failure and its rollback, so it changes nothing that is read or committed.

**Rejected.** Running the whole transaction again every 50 ms, as for a lone write: each try has a new `statement_timeout`. Waiting after the rollback: an error could then no longer follow the earlier statements' answers, or leave a block failed.

**Test.** `ReadsAtThePrimarySimulationTest.soDoesAQueryStringThatWrites` and the test after it. The script covers the pipeline.

**Cost.** While the source is away, the error comes after 5 s and not at once.
