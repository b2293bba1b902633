# An exported rollup totals other rows

Script: `wrong/exported-rollup-totals-other-rows`. A model testing the operator's tools found it.

**How it showed.** After an export was loaded, `at >= 'now'` meant the time of the load, and an alias's list of columns had shifted past a dropped one. The totals were wrong, and the rows then expired.

**Cause.** A rollup kept only its text and its bound expressions, and the export printed the text as typed.

**Fix.** From cluster version 8 a rollup also keeps its query as a view does (`Property.RollupQuery`), and the export respells and checks it by the same code.
For an older rollup, the export binds the text again, at another time, and compares the expressions. If they differ, it fails and names the rollup, and leaves out the table's rule of expiry, so that loading what it did print loses no row.

| option | why not |
| --- | --- |
| Print the stored expressions | It would have covered older rollups. But they are what one row adds, after casts, so aggregates and filters would have to be guessed back from them. |
| A new field in `Property.Rollup` | Every order to expire carries that record to the source. |

**Test.** `RollupsTest.anExportTotalsTheSameOrSaysThatItCannot`.

A model testing upgrades then found that a restore dropped the new record, since the records that it keeps were a list (`promise/restore-forgets-how-to-export-a-rollup`). That is now a switch, which no new record can miss.
