# A new label broke prepared statements

**How it showed.** After `ALTER TYPE ... ADD VALUE` upstream, a prepared statement that returned the enum got `0A000` each time. A tester who had not written the code found it with a script.

**Cause.** The gateway compared a statement's types with those that it had when it was prepared, labels included. A client is told only an OID.

**Fix.** Enums of one OID count as the same. A parameter of an enum type is read with the labels that it has at the Bind or the `EXECUTE`.

**Test.** `PostgresMigrationsTest.aPreparedStatementOutlivesANewLabel`. **Cost.** None.
