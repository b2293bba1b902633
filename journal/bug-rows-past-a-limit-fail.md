# Rows past a `LIMIT` fail the query (open)

**How it shows.** `SELECT value::int ... ORDER BY id LIMIT 1` fails on the second row, which PostgreSQL never casts.

**Cause.** The select list is computed for every row.

**Tried.** Nothing yet. It is what remains of [rows that nobody asked for](bug-rows-that-nobody-asked-for-fail.md).

**Test.** `bugs/sql/rows-past-a-limit-fail.sql`, expected to fail.
