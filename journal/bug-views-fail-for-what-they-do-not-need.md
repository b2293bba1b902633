# Views failed for a dropped column that they didn't need

| How it showed | Who found it | Cause | Fix |
| --- | --- | --- | --- |
| A view of `to_jsonb(t)` failed with `55000` when PostgreSQL dropped a column of `t`. The manual says that it means what PostgreSQL's would, which loses the key. | It had been a suspect, and the developer's test showed it | A whole row is written out in the plan, so every column counted as needed | The query is bound with a stand-in for the column, and fails only if the new plan depends on that |
| An upgrade failed a view whose unused `WITH` query named a dropped column or table | A tester who had not written the code | The whole text is bound again, but only what the plan reads keeps things from being dropped | In a stored view, a `WITH` query's error is raised only where it is read |

**Test.** `FollowedMeaningsTest.aWholeRowLosesADroppedColumn` and `RenewalTest.aWithQueryThatIsNeverReadMayNameWhatHasBeenDropped`, which failed before, and a line of `PostgresChangesTest.aViewOfWholeRowsHasTheirColumnsAtEveryFrontier`.
The script `upgrade-fails-a-view-with-an-unused-with` passes.

**Cost.** None. A built-in table's column still can't be dropped under a view of its whole rows (`2BP01`), as the manual says.

**Still open.** A tester who had not written the code found that an upgrade also fails a view with a subquery under `false AND` or `true OR` whose table has been dropped (`upgrade-fails-a-view-with-a-branch-that-is-switched-off`).
The cause is the same. No fix was tried.
