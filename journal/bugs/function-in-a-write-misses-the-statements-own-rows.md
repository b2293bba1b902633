# A function in a write missed the statement's own rows

**Found by** a model testing clients and roles.

**How it showed.** `next_no()` gave the highest invoice number plus one. An `INSERT` of three rows that each called it stored 1, 1 and 1, and was
acknowledged. PostgreSQL stores 1, 2 and 3.

**Cause.** The parser dropped `VOLATILE`, which every function is by default, and a body always became a subquery of its statement. That is right for
a `STABLE` function only: a volatile one takes a new snapshot at each call, and so sees what its statement has written so far.

**Fix.** Binding now collects the [effects](../effects.md) of a statement's calls. `OwnRows` refuses a write with `0A000` if a volatile function in
it, at any depth of views and functions, reads what it writes. These are still answered, since PostgreSQL's answer is the same as a subquery's:

- a write of one row: one row of `VALUES`, a whole key in `WHERE`, an aggregate without groups, or `LIMIT 1`;
- an `UPDATE` whose function reads none of the assigned columns;
- a function in the write's own `FROM` with constant arguments, which gives all its rows before the first is written.

The volatility is read from the stored header, so no record changed, and functions made by 0.4.0 are covered.

**Not done: the right answer.** It needs the query and the write to take turns, a row at a time. A write's rows are computed whole and sent to the
source in one batch. For a list of `VALUES` that could be split into statements, but for `INSERT ... SELECT`, `UPDATE` and `DELETE` PostgreSQL's own answer
depends on its plan and on the order of its heap. This was judged by reading, and not tried.

**Wrong guess.** I first meant to decide "one row" from the finished plan. By then each call is a join with its subquery, and a correlated one is
grouped by its arguments, so the plan no longer shows it. It is noted while the `SELECT` is bound.

**What the fix broke.** A model testing clients found three right writes that it refused (`promise/write-that-calls-a-function-once-is-refused`): a key that equals
an uncorrelated subquery, a subquery of one row in `FROM`, and a function of one value there. They are answered again. A key that equals a call is not, since
PostgreSQL makes that call for each row.

**Test.** `EffectsTest`. The script failed before the fix; the test uses what the fix added, so it was not run without it.

**Cost.** The refusal, whose hint names the two ways out. A header is parsed once for each function in a statement that is not cached.

**Later** (`sql/stable-function-hides-a-volatile-one-from-its-write.sql`). A model testing the fix found that `INSERT ... SELECT * FROM f()` stored 4, 4, 4 for PostgreSQL's 4, 5, 6, if `f` is `STABLE` and calls a volatile function.
Every function in `FROM` was taken to finish before the first write, but PostgreSQL inlines one that is neither volatile nor strict. That write is now refused too (`EffectsTest`).
