# A collation is taken from the wrong side

**How it showed.** The column of `USING` had the stronger collation of the two. `max(x COLLATE "C")` lost its explicit collation,
and a subquery's column kept one into a `UNION`.

**Cause.** Both sides were cast to their common type, collation included. Whether a collation is explicit was judged by whether
the value is a bare column, which an aggregate's result also is, and `UNION` looked only at types.

**Fix.** Each side of `USING` keeps its own collation, except in a full join. `ExplicitCollations` holds the other two rules.

**Test.** Lines of `sessions.sql`.
