# An export lacks a view that names a dropped column

**Open. Found by** `ExportTest`, with its loops started at seed 91,000,000, for 10,000 seeds.

**How it showed.** All random histories agreed. `theDifferentialTestsViewsAreExportedOverOtherColumns` stopped at seed 91,001,538 with "the export lacks materialized view v0_0,
since column r1.c does not exist". The same steps in a separate program, which had 100 s, also failed at 91,003,154. The export says so, and gives no wrong view.

**Cause.** Not found, for lack of time. No fix was tried, and it has no script.
