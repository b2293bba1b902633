# A stale insert takes the value that was meant for old rows

Script: `lost/paused-gateway-stores-an-added-columns-old-default`. A model testing the core found it.

**How it showed.** A migration added `paid DEFAULT true`, and then set the default to `false`. An `INSERT` that was sent afterwards, through a gateway that had been paused, stored `true` for good.

**Cause.** A plan from before the column stores a short row, which is read with the column's backfill. The source compared defaults only for the columns that both definitions have, and one transaction with both steps raised no fence at all.

**Fix.** A column that a plan lacks counts as given its backfill. If the column's default is anything but that constant, the DDL fences the table and the source refuses the plan, which the gateway then makes again.
That covers `DROP DEFAULT` after `ADD COLUMN ... NOT NULL DEFAULT 5`, and `DEFAULT now()`, where a later row got the time of the `ALTER`.

**Cost.** `ADD COLUMN ... DEFAULT now()` now needs the table's source, as `SET DEFAULT` does, and conflicts with open transactions that have inserted.

**Test.** `DdlAndWritesSimulationTest.aStaleGatewayGivesNoNewRowTheValueThatWasMeantForOldOnes`.
