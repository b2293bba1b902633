# `freshet.changes` showed a migration as two commits

Script: `wrong/changes-show-a-migration-as-two-commits`. Suspected by a model testing writes, and shown by one that tried to break the fixes.

**How it showed.** A transaction moved 40 from an older table into a new one. The two changes had two positions, and after the first the total was 140.

**Cause.** A new table's rows were committed ahead of the catalog, and the older table's held until after it.

**Fix.** The new tables' rows are held with the others, and requests on those tables wait. Any definition of the catalog's for a new table shows that its transaction committed, and lands them all.

That left `wrong/changes-show-a-big-migration-as-two-commits`: rows that are over 2,048 or 512 kB in all, or that a view of the same transaction reads, are still logged early.
Their tables now note that position, and are fenced. The entry that lands the held rows names it too. A replica leaves the early rows out where they are logged, and goes back for them at the landing, as it does for a big commit's pieces.

| option | why not |
| --- | --- |
| Hold any number of rows | They are held in the table's logged definition, which is one entry. A source stages only one big transaction at a time, and would have to keep it through failovers while other big ones wait. |
| Hold them for a table that a new view reads | The view starts at the catalog's commit, and would first show the table empty. |
| Show the held rows at the early position | A replica would have to know there whether they ever land, and the new tables may be dropped before it hears. |
| Have the gateway read a new table's first rows from a snapshot, as it does a followed table's | A table that has been dropped since has none. |

**Tests.** Four in `MigrationRecordsSimulationTest`, from `theRowsOfNewAndOlderTablesHaveOnePosition` on. **Cost.** It needs cluster version 6. A new view now lands the held rows of every table of its sources, and not only of those that it reads.
The early position shows no changes, as after an aborted transaction. If the landing is held up, a view of the same transaction can show the new table's rows at a frontier just before the position that lists them.
