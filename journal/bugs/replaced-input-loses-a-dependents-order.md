# A window lost the order of its subquery when an input changed

**How it showed.** A tester of the operator's tools made `SELECT id, lead(id) OVER () FROM (SELECT * FROM w ORDER BY d DESC, id) s` over a view `w`.
Replacing `w` with one more column silently put the rows in the order of `id`, and dropping `d` passed without `2BP01`. Release 0.2.0 does the same.
The tester's script was lost. Written again, it showed the same for running sums and `array_agg(...) OVER ()`, for `ALTER TABLE ... DROP COLUMN`, and for a column that PostgreSQL drops.

**Cause.** `LIMIT`, `DISTINCT ON`, a lone `row_number()` and the aggregates that make lists have an inherited order among their own keys, and were right.
A window can't, since its keys decide which rows are peers. It gets the order as `$sort_key` columns at the front of its input, where they break ties.
`ColumnUse` counted no column that breaks ties, so `Rebinding` put NULL in the place of `d`.

**Fix.** `InheritedOrders` finds those columns, and `ColumnUse` counts them, unless a table's key has already settled the order. No stored format changes.

- The catalog's log is replayed, and holds drops that a release allowed. So the catalog judges a view of 0.1.0 or 0.2.0 as those did (`ViewDef.guardedPlan`).
  The upgrade plans it again from its text, which brings back an order that was lost.
- A stored reference says that `d` is not needed, and keeps that meaning. When a view with a window is planned again and lacks a column, a second, trial binding shows whether
  the window orders by it. If so, the view fails and names the column. The trial leaves out the order that only keeps one outer row's results of a set-returning function together.
  That takes every column of an input without a key, so any dropped column would have failed the view.
- A restore that is not sure of such a column fails the view (`ViewDef.without`).

**Wrong guesses.** I hoped that the failure which stands for a dropped column would stop the window as it ran. `RowOrder` only sorts a failure last.
My first `InheritedOrders.ignored` blanked only the keys that decide. With those gone, the later keys decided, and a release's drop was refused. A test caught it.

**Test.** `InheritedOrderTest`: 38 of its 71 cases fail without the fix. `testing/bugs/wrong/replaced-input-loses-a-dependents-order.py` on real processes.

**Cost.** Nothing changes in how a view is computed, and nothing was timed. A view whose ordering column was already dropped fails with `55000` after the upgrade.
That includes one whose window never had a tie, unless a table's key proves it. Where such a window reads a set-returning function over a view or a table of Freshet's without a key,
no column of that input can be dropped, as was already so with `row_number()` and `array_agg`.

**A window with an order of its own.** A tester showed that this last cost also hit `lag(n) OVER (ORDER BY id, n)` (`window-over-a-set-returning-function-pins-every-column`).
The outer columns are there only so that a later key, the function's order, doesn't interleave two rows' results. If the window's own keys include all the later ones,
they decide nothing that PostgreSQL settles, and are left out (`Orders.breakingTies`, and a case of `InheritedOrderTest.NOT_BY_D`). Leaving them out under every
`ORDER BY` was rejected: where that has ties, the results would be interleaved. There the view does need the columns.
