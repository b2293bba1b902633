# `ROLLUP` over `pg_typeof()` gave other subtotals

Script: `sql/rollup-over-a-call-that-ignores-its-argument.sql`. **Found by** a model testing SQL beside PostgreSQL.

**How it showed.** Under `ROLLUP (pg_typeof(k))`, `pg_typeof(k)::text` had a value in the total, where PostgreSQL gives NULL.

**Cause.** The key was taken for a constant, which PostgreSQL doesn't look for within other expressions. But it never folds `pg_typeof`.

**Fix.** `Simplified` keeps that call.

**The other way round.** With a key such as `look(1)`, which reads a table and no column, `look(1) + 1` was NULL in subtotals. PostgreSQL takes any key without columns for a constant, unless it is volatile.
From cluster version 6 so does `OutputList.isConstant`.

**A wrong guess.** Functions that ignore their argument were suspected too. The script's lines with those agreed before the fix.

**Test.** Lines of `inlining.sql`. **Cost.** None was measured.
