# A view overlooked an infinite date

**Found by** a model reading the rewrites of `now()`.

**How it showed.** `current_date - due > 3` gave rows in a view, where PostgreSQL and a `SELECT` fail on an infinite date.

**Cause.** The view compares `due` with `current_date - 3`, which can't fail.

**Fix.** The row's side of that comparison now fails as the subtraction would. Builds must agree at one version, so plans of version 8 call the subtraction by a new name, and only that gets the check.
Adding it in the binder would have replaced fewer views, but misses a `current_date` that comes from a subquery or another view.

**Tests.** Four lines of `answers.sql`, and `sql/view-subtracts-an-infinite-date-without-an-error`.

**Cost.** The raise replaces each view that subtracts dates.
