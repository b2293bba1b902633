# A prepared statement with a text parameter fails after a column is widened

Open. Found by a tester.

**How it showed.** In a database whose collation is not C, a statement with an inferred text, jsonb or citext parameter gives 0A000 for good once another parameter's column is widened.

**Cause.** `Shape.isDeclarable` wants `SqlType.ofOid` to equal the parameter's type, which carries a collation, so the statement is not planned again with its first types. The code reads that way, but no experiment has confirmed it.

**Fix.** None was attempted: the session ran out of time. An untried idea: Accept any type that has stayed as it is, as for enums, after checking that declaring it keeps its collation.

**Test.** `bugs/promise/prepared-statement-with-text-fails-after-a-column-is-widened.py`, listed in `bugs/open.txt`.

**Cost.** None yet.
