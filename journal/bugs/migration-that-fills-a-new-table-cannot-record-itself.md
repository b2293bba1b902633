# A migration that filled a new table could not record itself

Script: `promise/migration-that-fills-a-new-table-cannot-record-itself`. Found by a model testing writes.

**How it showed.** 5,000 rows in a new table and one in an older one gave `54000`.

**Cause.** Held rows were picked out of a small commit's buffer, so the whole transaction had to be small.

**Fix.** A workspace gives the changes of held tables apart from the others, so a big commit can raise fences with rows too. Only those count toward the limit. No attempt failed.

**Test.** `MigrationRecordsSimulationTest.aMigrationMayFillANewTableWithManyRows`. **Cost.** None known.
