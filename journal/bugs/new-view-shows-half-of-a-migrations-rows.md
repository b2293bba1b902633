# A new view showed half of a migration's rows

Script: `wrong/new-view-shows-half-of-a-migrations-rows`. Found by a model testing writes, which also saw such rows land after a write that was sent 5 s later.

**How it showed.** A transaction moved 40 from an older table to a new one, and its gateway was killed in `COMMIT`. A view made afterwards had a total of 140 for 20 s.

**Cause.** The older table's rows waited behind their fence for news that only the dead gateway, or the source's own question after 20 s, would bring. Workers don't wait at a fence.

**Fix.** The controller tells the source as soon as it has committed. That alone leaves a window, and fails if it can't reach the source, so a transaction that defines a view first lands what it reads. So does `freshet.changes`.

**Rejected.** Landing when the controller gives the view its first moment: a moment has only what is acknowledged, and the controller's news has no answer to wait for.

**Tests.** `MigrationRecordsSimulationTest.aNewViewHasAllOfAMigrationThatItsSourceWasNeverToldOf` and `heldRowsLandBeforeALaterWriteThoughTheirGatewayHasDied`. A second reader found that the first passed without the landing. It now withholds the controller's news, and adds a big migration, which fails without it.

**Cost.** Defining a view over a table that such a transaction has used takes one request to its source, once on each of a gateway's loops, and gives `57P03` if that has no primary.
If both the gateway and the controller are cut off from the source, writes to its other tables still get earlier positions. To stop them would make every write wait for the controller.
