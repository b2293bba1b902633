# A prepared statement that took an enum failed after a column was widened

Script: `promise/prepared-statement-with-an-enum-fails-after-a-column-is-widened`. The developer of [the fix for other types](prepared-statement-fails-for-good-after-a-column-is-widened.md) had noted it, and another confirmed it against PostgreSQL.

**How it showed.** After `ALTER id TYPE bigint` upstream, a prepared `... WHERE id > $1 AND state = $2` gave `0A000` at every execution, and `22P02` for a label that was added later.
The script showed a second way in: a parameter that the client had declared as the enum gave `0A000` for good once the enum gained a label.

**Cause.** A statement was planned with its first parameter types only if an OID described each of them in full, which it doesn't for an enum. And enums took their new labels only if no other parameter's type had changed. A declared one never did.

**Fix.** `Shape`. Each enum takes its labels by itself. It may be declared if it is the very type that would be inferred now, so declaring it changes nothing.
If planning fails and a declared enum has changed, `Preparer` declares it again, as a new Parse would.

**Test.** `PostgresMigrationsTest.aPreparedStatementThatTakesAnEnumOutlivesAWidenedColumn`, the test after it, and the script.

**Cost.** Once its declared enum has changed, a statement is bound in vain at each execution. One that met no column of the enum still planned, and so kept the labels of its Parse. Both were [mended later](declared-enum-parameter-keeps-its-old-labels.md).
