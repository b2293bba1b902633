# Rows past a `LIMIT` failed the query

**How it showed.** `SELECT value::int ... ORDER BY id LIMIT 1` failed on the second row, which PostgreSQL never casts. It was on the list of open bugs. The developer also
saw a subquery fail under `WHERE 1 = 0`.

**Cause.** A gateway raised a result's error as it computed the select list, before it sorted.

**Fix.** With a `LIMIT`, errors stay in their rows. One is raised if it is in a sort key, or in a row up to the limit, those that `OFFSET` skips
included. A one-off query computes nothing under a condition that is false.

**Test.** Lines of `sessions.sql`, which failed before.

**Cost.** One more pass over the rows within the limit, if the query computes anything. A key of `GROUP BY` that fails still does under `LIMIT 0`.
