# A read-only transaction read a view that a migration had made again

**How it showed.** One view gave 100 and then 200 at one frontier, and so did its dependent. In between, another transaction had replaced it and dropped the column, table or view that its old definition read.
A tester who had not written the code found it, with no fault.

**Cause.** Such a migration drops the views and makes them again under the same relations, with no switch. [The check for views that were made since](read-only-transaction-reads-a-view-that-was-made-since.md) went by relation, and the mirror's goes by switch.

**Fix.** The check goes by the definition's id. The catalog that arrives with a moment has every definition that counts there. No attempt failed.

**Test.** `DdlAndMomentsSimulationTest.aViewThatAMigrationMadeAgainIsAConflict`, seen failing without the fix, and `wrong/read-only-transaction-reads-a-view-that-was-remade-by-a-migration`.

**Cost.** Such a read gives `40001`, since the old definition is gone.
