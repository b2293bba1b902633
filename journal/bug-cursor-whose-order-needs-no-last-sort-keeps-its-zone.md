# A cursor whose order needs no last sort keeps its zone (open)

Script: `sql/cursor-whose-order-needs-no-last-sort-keeps-its-zone`. Found by a tester who had not written the code, twice, with a control that passes.

**How it shows.** After a fetch and a change of zone, PostgreSQL gives the rest in the new zone if a window or a subquery already has the cursor's order. Freshet keeps the old one.

**Cause.** `Computed.afterFirstRow` takes every outermost `ORDER BY` for a sort of the finished rows.

**Tried.** Nothing yet.
