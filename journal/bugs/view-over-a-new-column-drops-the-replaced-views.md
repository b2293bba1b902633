# A view over a new column dropped the replaced views

Script: `promise/view-over-a-new-column-drops-the-replaced-views`. Found by a tester who had not written the code.

**How it showed.** A transaction gave a view a column, and created a view of that column. The first view and its dependents were dropped and made again, so their subscribers
ended with `42P01`. If the column had only changed its type, the `CREATE` got `0A000`.

**Cause.** A new view runs over the old definitions until the switch, and this one can't. The catalog's refusal, `2BP01`, was taken for that of a `DROP`.

**Fix.** Such a view is created as a stand-in that has its name and columns and only fails, and the same transaction replaces that with its query. So it switches with the others.
Both changes, and definitions that only fail, existed before: the catalog's code and its log are as they were. The stand-in has no rows, so it can't show a wrong one.

**Rejected.**

- Making the views again for a changed type too. That commits, and still ends the subscriptions.
- A stand-in that is empty, or has nulls for the new column. Other sessions would read rows that no query gives.
- A stand-in with the view's sources. A failed view is planned again whenever PostgreSQL changes a table of its source, and that gives up the source's replacements.
- A draft with no predecessor. Every stage of a switch assumes one, and it would be a new stored state.

**Test.** `ReplacementsSimulationTest`. `aViewOfANewColumnLeavesSubscribersConnected` and `aViewOfAColumnThatNeverCameFailsUntilItIsMended` were seen failing without the fix.
The first one's first version also read its own insert too early, and so failed for a wrong reason.

**Cost.** Between the commit and the switch, other sessions that read the new view get `55000`. If the replacement is given up, the `COMMIT` gets `40003` and the new view
fails until it is replaced or dropped. Before, such a transaction took effect whole.
