# A prepared statement with a text parameter fails after a column is widened

Found by a tester.

**How it showed.** In a database whose collation is not C, a statement with an inferred text, jsonb or citext parameter gives 0A000 for good once another parameter's column is widened.

**Cause.** `Shape.isDeclarable` wanted `SqlType.ofOid` to equal the parameter's type, which carries a collation, so the statement was not planned again with its first types.

**Fix.** `Shape.declarationFor`. A type that would still be inferred is declared as it is. One whose column has changed, such as `text` to `citext`, is declared by its OID alone, as a client would, and so takes its collation from the statement. No attempt failed.

**Test.** `PostgresMigrationsTest.aPreparedStatementKeepsItsCollationWhenColumnsChangeTheirTypes`, seen failing without the fix, and `testing/bugs/promise/prepared-statement-with-text-fails-after-a-column-is-widened.py`.

**Cost.** None for a statement whose types have not changed.

**Later.** It still gave `0A000` if the parameter's own column changed from an enum, or from `money` in a locale other than C, to another kind of type. The parameter now keeps its type there too,
so a comparison gives `42883` (`PostgresMigrationsTest.aParameterStaysAnEnumWhenItsColumnBecomesText`).
