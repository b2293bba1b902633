# A failed migration blocked a table that it had only read

Script: `promise/failed-migration-blocks-a-table-that-it-only-read`. Found by a model testing writes.

**How it showed.** With the controller away, a migration's `COMMIT` failed, and a table that it had looked at gave `57P03` until the controller was back.

**Cause.** Fences went up before the controller was first asked, and only the controller can lift one.

**Fix.** The gateway asks the controller for its version just before it raises them. A table whose fence holds no rows may be read.

**Rejected.** An operation by which a gateway lifts its own fence if it never sent the commit. It learns that only after 15 s, for which the table is blocked. And if the controller is lost
between the two requests, the commit has nearly always been sent, so it may not be lifted anyway.

**Tests.** `MigrationRecordsSimulationTest.aMigrationThatFindsNoControllerHoldsUpNoTable` and `aTableThatAnUndecidedMigrationHasOnlyReadCanBeRead`. The class's `strand` had cut the gateway off before the `COMMIT`,
which now raises no fence, so it cuts after the controller's answer, and checks that the source has committed and the catalog has not.

**Cost.** One round trip for a transaction with both DDL and rows of older tables. A controller that is lost in the milliseconds of the commit still stops writes to those tables: nobody else can know the outcome.
