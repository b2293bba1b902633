# Wrong answers in corners of SQL

**How it showed.** The developer found these by reading the binder and sending about 300 written queries to both systems, but for `split_part`, which
came from random expressions. A tester who had not written the code found `ROW(t.*)` and `convert_from`.

| Query | Freshet gave | Cause, now removed |
| --- | --- | --- |
| `x IS NULL` or `NOT IN`, where `x` is a `NOT NULL` timestamp cast to `time` | Other rows | An infinite timestamp has no time of day, but the cast was taken for never NULL |
| `INSERT ... VALUES` with a subquery and `ON CONFLICT DO NOTHING` | Stored another of the rows with one key | The rows lost their order |
| `ROW(t.*)` as JSON | One nested field | The star was bound as a whole row |
| `corr`, `regr_r2` of a constant and an infinity | `NaN` for NULL or 1 | `NaN` spread before the constant was looked at |
| `pg_typeof(generate_series(1, 2))` | One row | A call whose values nothing took was not expanded |
| `ROW(x) IS DISTINCT FROM NULL` | `false` for a NULL field | A row of one was taken for its field. It is refused, as longer rows were. |
| `split_part` of `citext` with an empty string | NULL | It was not written as the extension's is |
| `convert_from` over a followed database | That database's collation | Its argument is a `name`, which is in `C` |
| A percentile of no fractions; `RETURNING old.x` | `42P18`; `42P01` | They give `{}`, and `0A000` |

**Test.** Lines of `answers.sql`, `sessions.sql`, `unsupported.sql` and `types-queries.sql`, and `FollowedBindingTest`. They failed before.

**What else was tried.** About 85,000 random nested expressions over 36 types, 6,000 queries that were also kept as views through 36,000 comparisons,
50,000 reads by key and index, and 25,000 writes gave no other wrong row. They showed that Freshet answers some statements that PostgreSQL refuses
(a `name` beside a column of another collation, `COLLATE` within `BETWEEN`, `IN` over arrays of two types, a constant that doesn't fit in an `UPDATE` of
no rows), and drops the length of an array's elements in a slice and in `ARRAY()`. Those were left. So was an aggregate in a subquery whose only outer column is under
`pg_typeof` or in the select list of an `EXISTS`, which stays with the subquery, and one in a `WINDOW` that nothing uses, which is ignored.

**Cost.** None was measured.

**Later.** Those aggregates now count where they are written (`WrittenCalls.mentioning`), and an unused `WINDOW` is bound. Lines of `inlining.sql` hold that.

**Later still** (`sql/statements-that-postgres-refuses-are-answered.sql`). Bare `COLLATE` in a lower bound, a built-in collation under another schema, the order of `current_user` beside
another collation and a number that doesn't fit in an `UPDATE` of no rows now fail. A stored query may keep the first two, and an export rewrites them.
The first attempt checked that number while binding, and so failed `PREPARE`. It is now computed once more at each run, which was not timed.
A slice and `ARRAY()` keep their elements' length, but not in a materialized view, since the raise would change its columns' types under its sinks.
At first `public."de-x-icu"` was refused too, though a followed column may have it, as a model testing the fix found. Now only `C`, `POSIX` and `default` are.
