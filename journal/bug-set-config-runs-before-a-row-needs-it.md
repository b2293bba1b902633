# `set_config` runs before a row needs it (open)

**How it shows.** In a plain condition on a table it runs even if there is no row, and in a cursor at `DECLARE`.

**Cause.** It is what [the fix for other conditions](bug-set-config-runs-regardless.md) leaves: the call is made before the rows are read.

**Tried.** Nothing yet.

**Test.** `bugs/sql/set-config-runs-before-a-row-needs-it.sql`, expected to fail.
