# A prepared statement failed for good after a column was widened

Script: `promise/prepared-statement-fails-for-good-after-a-column-is-widened`. Found by a tester who had not written the code, by comparing with PostgreSQL.

**How it showed.** After `ALTER id TYPE bigint` upstream, a prepared `SELECT name ... WHERE id = $1` gave `0A000` at every execution, though its result was the same.

**Cause.** Each planning inferred the parameters' types again, and any difference was refused. PostgreSQL keeps those of the Parse.

**Fix.** If they differ, the statement is planned as if its client had declared the old ones. Twelve statements over changed columns then agreed with PostgreSQL, errors included.

The first version did so for a simple query's literals too, which are also parameters inside the gateway. The developer saw by reading that a literal could then keep the type of a column that DDL had just changed, so those are still refused.

**Test.** `PostgresTablesTest.aPreparedStatementKeepsItsParametersTypesWhenAColumnIsWidened`, seen failing without the fix. The script passes.

**Cost.** One more look-up for each execution of such a statement. It still gives `0A000` if one of its parameters has a type that an OID doesn't describe in full, [other than an enum](prepared-statement-with-an-enum-failed-after-a-column-was-widened.md).
