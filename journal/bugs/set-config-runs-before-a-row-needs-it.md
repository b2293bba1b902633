# `set_config` ran before a row needed it

**How it showed.** In a plain condition on a table it ran even if there was no row, in a cursor at `DECLARE`, and in a branch past a `LIMIT`.
`current_setting` of an unknown name failed though no row needed it, and `set_config('TimeZone', ...)` didn't reach the rest of its statement.
All were on the list of open bugs.

**Cause.** It is what [the fix for other conditions](set-config-runs-regardless.md) left: the calls are made before the rows are read.

**Fix.**

- A condition that reads a withheld call stays in the gateway, so no source takes the call's error for a key.
- A cursor makes its calls at `DECLARE` to compute its rows, undoes them, and makes them again at its first fetch. If a setting that it reads has
  another value by then, the fetch is refused.
- The error of `current_setting` waits for a row, except in a condition, where PostgreSQL's planner raises it too.
- After a call has changed the zone the statement is planned again, and `ZoneChange` takes the results before the call from the old plan and those
  after it from the new one. Where that would differ from row to row, it is refused.

**Test.** `SetConfigTest` and lines of `sessions.sql`. Nine cases and four lines failed before.

**Cost.** A condition with `set_config` in it finds no rows by key. Each call is still made once for a statement, in the order written, so a
`current_setting` before it doesn't see its value in later rows. That was found by reading, as was [a cursor's zone](cursor-keeps-the-zone-of-its-declare.md).
