# An inferred parameter takes a column's collation

**How it showed.** A tester ran `SELECT coalesce($2, c), $2 < 'Z', upper($2)` in an en-US database, where `c` is `COLLATE "C"`. For `ä` it gave false and `ä`, where PostgreSQL gives true and `Ä`.
Release 0.2.0 does the same. Once another parameter's column was widened, that release refused the statement, and since `33876367` the wrong answer goes on.

It was wider than that: `UPDATE t SET name = $1, slug = lower($1)` stored a dotless i in `slug` if `name` was Turkish.

**Cause.** A parameter took the whole type of the first thing that it met, less only the modifier. Its other uses then had that collation, even an explicit one.
The same went for arrays, and for the database's collation that `citext` and `jsonb` carry, which differs in a statement over two databases.

**Fix.** An inferred type is `SqlType.bare()`: what a client could have declared. A currency and an enum's labels stay, since they are needed to read the value,
and two of them never mix. A parameter that is passed on without an operation, in a select list or under a subscript, takes the default collation there.
Declared parameters lacked that.

**Test.** `EvaluationTest`, `testing/bugs/lost/parameter-takes-its-target-columns-collation.py` and `testing/bugs/wrong/inferred-parameter-takes-a-columns-collation.py`.
