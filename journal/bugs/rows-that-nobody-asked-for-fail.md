# Rows that nobody asked for fail a query

**How it showed.** A subquery failed on rows that `COALESCE`, `FILTER`, `OR` or a `CASE` had turned away, and a `MATERIALIZED`
query on rows that it doesn't give.

**Cause.** Only `CASE` guarded its subqueries, and only against the outer row's values. A correlated subquery was sorted or
grouped for all its rows. `MATERIALIZED` was ignored, so its joins were reordered with its reader's.

**Fix.** `Guards` covers `AND`, `OR`, `COALESCE` and `FILTER`. A guard masks the outer values in the join's conditions. A subquery
whose own keys can fail (`Hazards`) is computed only for the outer values that ask for it. `MATERIALIZED` is a fence, as `OFFSET
0` is.

**Test.** Lines of `sessions.sql`.

**Cost.** A correlated subquery that sorts or groups by a computed value keeps the distinct outer values as well. A guarded
one that is not correlated keeps the rows that it could fail on. A `WITH` query that is used twice is still no fence.
