# A repeated STOP or DROP succeeded while a commit was on its way

**Found by** a model testing [the last fix](stop-succeeds-while-a-commit-is-on-its-way.md). `testing/bugs/lost/repeated-stop-succeeds-while-a-commit-is-on-its-way.py`.

**How it showed.** After `40003`, a second `DROP SINK IF EXISTS` succeeded, and so did a second `STOP` once the gateways had restarted. The table then got a row.

**Cause.** Only a gateway's memory knew that a sink's end was in doubt, and a statement looked only at sinks in the catalog.

**Fix.** The change that ends a run records it in the catalog (`Property.UnfinishedRun`), so no crash falls between the two. `STOP` and `DROP SINK` wait for every such run of their sink,
and `DROP SINK` finds a dropped one by its name. A gateway removes the record after a release, a successor's claim, or an account that no commit is on its way (`UnfinishedRuns`).
Gateways that start later now also release such a target, and throw its load away.

**Rejected, on paper.** Stopping the sink first, and dropping it only once that is sure: a `CASCADE` would take two commits, and a sink whose target is gone could never be dropped.

**A refused login after a restart** still gives `40003`, though mostly nothing is on its way. The script's third case shows that something can be, and the two look alike to a gateway that has lost its memory.
The error now names the way out: a new sink with a login that works ends the doubt by its claim. `testing/bugs/promise/drop-of-a-sink-that-cannot-log-in-is-in-doubt-after-a-restart.py` is open.
A mark on the gateway's disk would tell them apart for an idle sink. It was not built: a gateway that returns on an old copy of its disk would then vouch for a commit that is still on its way.

**Test.** `SinkRulesTest.aRunThatHasEndedStaysInTheCatalogUntilAGatewayRemovesIt`, and the repeated `DROP` in `TableIntegrityTest.aStopDoesNotSucceedWhileACommitIsUnanswered`.

**Cost.** A new entry of cluster version 6, and a second change of the catalog for each ending. Until the raise, the doubt is in memory as before.
A dropped sink's sealed password stays in the catalog while it is in doubt, until a gateway has known of it for a day.
