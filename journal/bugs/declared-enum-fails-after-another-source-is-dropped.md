# A declared enum fails once another source is dropped

**How it showed.** A tester of `48ddd869` had two sources with one enum, and a statement about the second that psycopg had prepared. After `DROP SOURCE` of the first, each execution gave `0A000`.
An enum with no labels gives that from the start. Release 0.2.0 answers both.

**Cause**, by reading. The OID resolves to the first source's enum. `DeclaredEnums.latest` finds no heir of it, and throws before `Preparer.current` reaches its fallback.

**The same cause gave a wrong answer.** If the two sources' enums differ, a parameter that met no column took the first source's labels and their order.

**Fix.** An OID says only a schema and a name, so that is all that Parse keeps of it. `EnumParameters` binds the statement with each different enum of that name.
One reading means that a column has decided, or that the enums are alike. Several give `0A000`. A statement that was prepared before its OID became ambiguous, or before its enum was renamed, keeps to the enum that it had.

Choosing by the sources that a statement reads was rejected: a join of both would be refused even where the parameter meets a column.

**Test.** `EnumParametersTest`, and `testing/bugs/promise/declared-enum-fails-after-another-source-is-dropped.py`.
