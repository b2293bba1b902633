# Views failed for a dropped column that they didn't need

| How it showed | Who found it | Cause | Fix |
| --- | --- | --- | --- |
| A view of `to_jsonb(t)` failed with `55000` when PostgreSQL dropped a column of `t`. The manual says that it means what PostgreSQL's would, which loses the key. | It had been a suspect, and the developer's test showed it | A whole row is written out in the plan, so every column counted as needed | The query is bound with a stand-in for the column, and fails only if the new plan depends on that |
| An upgrade failed a view whose unused `WITH` query named a dropped column or table | A tester who had not written the code | The whole text is bound again, but only what the plan reads keeps things from being dropped | In a stored view, a `WITH` query's error is raised only where it is read |

**Test.** `FollowedMeaningsTest.aWholeRowLosesADroppedColumn` and `RenewalTest.aWithQueryThatIsNeverReadMayNameWhatHasBeenDropped`, which failed before, and a line of `PostgresChangesTest.aViewOfWholeRowsHasTheirColumnsAtEveryFrontier`.
The script `upgrade-fails-a-view-with-an-unused-with` passes.

**Cost.** None. A built-in table's column still can't be dropped under a view of its whole rows (`2BP01`), as the manual says.

**Branches that are switched off.** A tester who had not written the code found that an upgrade also failed a view with a subquery under `false AND` or `true OR` whose table had been dropped (`upgrade-fails-a-view-with-a-branch-that-is-switched-off`).
Of 30 places for a subquery that the developer tried, the plan left it out only in the conditions of `WHERE`, `ON` and `HAVING`, and in an unused `WINDOW`, which is never bound.
In a stored view, an operand of `AND` or `OR` in those conditions that can't be bound now stands as a subquery of which nothing is known, and its error is raised only if that is in the plan (`DeadBranches`).
Under a select list the lost operand could have held an outer query's only aggregate, so there the new plan must also equal the old one. `RenewalTest.aBranchThatIsSwitchedOffMayNameWhatHasBeenDropped` failed before.

**Subqueries beside a `NULL`.** The developer of that fix found that it missed `NULL = (SELECT ...)` (`upgrade-fails-a-view-with-a-subquery-that-is-never-computed`), since a stand-in needs a type, and that went with the table.
The script's other view, with an unused `WINDOW`, was listed as failing too, but did not fail when the script was run. Two rules need no type:

- In those conditions, a comparison that can't be bound is `NULL` if one side is written as `NULL`, a cast of it, or arithmetic on it.
- If a view still can't be bound, each subquery that fails is taken for `NULL`. That counts only if it gives the very plan that is stored, so the view computes what it always has.

Trying types in turn was rejected: a wrong one changes `pg_typeof`, or the arithmetic around a `COALESCE`, and the plan wouldn't show it.
Two tests in `RenewalTest` failed before, and `aSubqueryThatMayCountMayNot` holds the limits. A view that fails is now bound twice.

**Any constant `NULL`.** The first rule has since been given `LIKE` and its kin. It also binds the other side apart, so that whatever folds to `NULL` counts, such as `nullif(1, 1)`. See `RenewalTest.aComparisonWithNullMayNameWhatHasBeenDroppedThoughThePlanChanges`.

**What remains.** Where only the second rule applies, as for `coalesce((SELECT ...) + NULL, 1)`, a view whose plan differs for another reason still fails with `55000` until it is replaced.
`promise/upgrade-fails-a-view-whose-lost-subquery-has-no-type` shows it. There the lost type can change the answer. Accepting a plan on which all guessed types agree was weighed, and not built: the true type may be none of them.

**Later.** `coalesce((SELECT ...) + NULL, 1) = id` and `((SELECT ...) + NULL) IS NULL` still failed, since `NULL + NULL` has no type (`upgrade-fails-a-view-with-a-subquery-deep-beside-a-null`).
Numbers, times and intervals are now tried in turn after all, but only under the second rule. A wrong type that mattered would give another plan than the stored one.
`BETWEEN NULL AND NULL` in a `LEFT JOIN`'s `ON` was reported to fail too, but 14 views of that form all kept their rows. One is the script's control.
