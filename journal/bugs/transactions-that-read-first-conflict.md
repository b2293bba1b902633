# Transactions that read first got 40001

**How it showed.** A tester who had not written the code found two cases, with no fault. A plain `BEGIN` with two reads failed if the first one's row changed in between, though it wrote nothing (`block-that-only-reads-a-source-conflicts`).
And a query string or pipeline that read twice, or much, before its write failed 38 to 40 times of 40 (`query-string-that-reads-first-conflicts`).

**Cause.** Every read at a primary joins a transaction there, whose earlier answers are checked with each request. And `Rerun` held answers and ran a transaction again only once it had reached a write.

**Fix.** Under `READ COMMITTED`, a read that finds an earlier answer changed gives that source's part up, and reads alone from then on. The `40001` comes if the transaction then writes there, or its DDL needs that source.
`Rerun` now looks for a write among the statements that have arrived.

A tester who had not written that fix showed a third case (`query-string-that-joins-two-sources-first-conflicts`). A join of two sources is read at replicas, where nothing can insist, so every try was too old by its write.
A transaction that is run again now reads the source that it last set out to write to at its primary.

The first fix also took a conflict with DDL for an outdated answer, which failed a case of `DdlAndWritesSimulationTest`. That is a conflict again.

**Test.** Five cases of `RerunsTest`, seen failing without the fixes. The scripts pass.

**Cost.** Two reads of a plain block can now see different states, as the manual says and as in PostgreSQL. They used to agree or fail.

## Above `READ COMMITTED`

Script: `repeatable-block-that-only-reads-conflicts`. There the second read still gave `40001`, where PostgreSQL answers from its snapshot. The manual promises the primary's present state there, which can't also repeat the first read.

The developer tried two changes on real processes. A block read row 1, another client set rows 1 and 3 from 0 to 1, and the block read rows 2, 1 and 3. Both changes answer for row 2, which is all that the script asks. Neither was kept.

| Attempt | Row 1 again | Row 3 | What it breaks |
| --- | --- | --- | --- |
| Read on at the primary, as under `READ COMMITTED` | 1 | 1 | The read is not repeatable, which is a wrong answer. |
| Read tables at the block's moment, as views are | 0 | 0 | These are PostgreSQL's answers, but P25 says that a read of a table holds every commit acknowledged before it. Such reads would also need the controller and a replica. |

No answer for row 1 or row 3 keeps both promises, so while P25 covers these blocks, `40001` is the only right outcome there.

**Fix.** Row 2 is answered. The block asks for the source's head before its first read. Once an answer has changed it reads alone, and the log must show no change of those rows since that head.
Whatever needs the earlier answers to hold still gives `40001`: a write to that source, or a read of a view or another source.

**Test.** `MixedReadsSimulationTest.aBlockWhoseAnswersHaveChangedReadsOnlyRowsThatHaveNot`.

**Cost.** One more round trip for each source that such a block reads, and about four for each read after a change. One that goes on to write gets its conflict later.

A model testing that fix found two things that the log doesn't show. A changed row could raise an error before the log was searched (`wrong/repeatable-block-gets-an-error-from-a-later-row`),
and a table or column could have been made again (`wrong/repeatable-block-reads-a-table-that-was-made-again`). The conflict now stands unless the read succeeds and the catalog is unchanged.
Neither was released. **Test.** `suchABlockSeesNeitherErrorsOfLaterRowsNorLaterTables`.

Another model got such an error from a later row of a second source (`wrong/repeatable-block-gets-an-error-from-another-sources-later-row`), since only a read that succeeded was held to one state.
A data error now passes the same check. **Test.** `anErrorOfAnotherSourceMustFitOneStateToo`.

## Reading a row that has changed

Script: `promise/repeatable-block-conflicts-over-a-changed-row`. It is what the fix above left.

**Cause.** The block knew no position at which its answers had held, so it could only show that a row had never changed.

**Fix.** The primary names such a position with each answer. After a change, the replicas answer at the last one. That replaces the question for the head, and the search of the log.
An error that the block was given has no position, so after one the conflict stands.

**Tests.** `MixedReadsSimulationTest.aBlockWhoseAnswersHaveChangedReadsOnWhereTheyLastHeld`, which replaces the first test above, and `norDoesItGoBackBehindAnErrorThatItWasGiven`.

**Cost.** A few bytes in each answer, and a round trip less. It needs cluster version 6. Until the raise such a block conflicts, as in 0.4.0.

**Left** (`promise/repeatable-block-conflicts-over-a-second-source`). After the change, a view or another source still gives `40001`, and so does any read after DDL. A moment at the first read would mend the former.
A prototype took that moment while the controller was in reach, and searched the log from there to where the answers last held. The script passed, but 11 of 73 tests failed.
Most had expected a conflict. In three, a block that now gets its answer got `40001`. It was dropped: each proof would have to be made afresh, and such blocks would wait for a controller that has just been lost (P89).

**Left** (`promise/repeatable-block-that-only-reads-conflicts-while-replicas-lag`). The conflict also stands unless a replica reaches the head within 300 ms, so the scripts above can fail on a saturated machine.
A model found that by rerunning them at a load of over 100. To wait was not tried: a block that goes on to write would sit out the whole lag, and then conflict all the same.

A model testing this went back behind an error of a class that the history doesn't keep (`wrong/repeatable-block-goes-back-behind-an-error-of-another-class`). Any error but a conflict now forgets the position.
It was never released. **Test.** `norDoesItGoBackBehindALimitsError`.

## The row behind a limit's error

Script: `wrong/repeatable-block-forgets-the-row-behind-a-limits-error`. Found by a model testing the core. 0.4.0 has it too.

**How it showed.** A `SERIALIZABLE` block got `54000` from a row, rolled back to a savepoint, read a later value of that row, and committed.

**Cause.** The history kept the errors of three classes only. That was the second bug from that list.

**Fix.** The list is turned round. Every error is kept and checked again, unless it tells of the nodes, of DDL, or of how much one request returns.
The last can't be checked, since a step that is run again returns nothing, and the same reads may pass when they are sent one at a time.

**Tests.** `MixedReadsSimulationTest.aLimitsErrorHoldsForAsLongAsItsRowDoes`. `StatementsTest.aTransactionGoesOnFromBeforeAStatementThatWasTooBig` shows that it brings no conflict by itself.

**Cost.** A block that goes on after such an error runs the failed statement again, however long it took.

## An error that is later than a view

Script: `wrong/repeatable-block-gets-an-error-from-a-row-later-than-its-view`. Found by a model testing the core. 0.4.0 has it too.

**How it showed.** A block read a divisor of 5 from a view, and then got `22012` from the table's later 0. The other order did the same.

**Cause.** A view's error was not held to one state. A primary's was, but the proof began with one more request to that primary, which only repeated the error.

**Fix.** Both are checked like answers, and the error itself stands for that request. A failed read now also fixes the block's moment, and counts among its reads at replicas.

**Test.** `MixedReadsSimulationTest.soMustOneOfAViewOrOfItsTable`. **Cost.** Such an error comes one check later.

## A write that got a query's error

Script: `promise/write-gets-the-error-of-a-query-that-was-rolled-back`. Found by the same model.

**Cause.** Before the first write, the primary repeats what was read at replicas. A scan that had failed did so again, and its error became the write's.

**Fix.** Such a scan is compared without the conditions that can fail.

**Rejected.** Forgetting it at the rollback, since the client has learnt something from the error. Accepting the same error on both sides: a query may have been given rows, and never have come to the bad one.

**Test.** `MixedReadsSimulationTest.aJoinThatFailedStopsALaterWriteOnlyIfItsRowHasChanged`. **Cost.** That write conflicts with a change of any row that the other conditions pass.
