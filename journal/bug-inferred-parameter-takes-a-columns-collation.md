# An inferred parameter takes a column's collation

**How it showed.** A tester ran `SELECT coalesce($2, c), $2 < 'Z', upper($2)` in an en-US database, where `c` is `COLLATE "C"`. For `ä` it gave false and `ä`, where PostgreSQL gives true and `Ä`.
Release 0.2.0 does the same. Once another parameter's column was widened, that release refused the statement, and since `33876367` the wrong answer goes on.

**Cause**, by its behaviour. The type that `COALESCE` or `CASE` infers for the parameter carries the column's collation, and its other uses take that.

**Fix.** None was tried: it was found too late to run all the checks again. An inferred type should lose its collation. Undoing `33876367` would not cure it.

**Test.** `bugs/wrong/inferred-parameter-takes-a-columns-collation.py`, which is expected to fail.
