# An upsert from a query refuses any key that comes twice

**How it showed.** `INSERT ... SELECT ... ON CONFLICT DO UPDATE ... WHERE` gave `21000` though it would have changed the row once.
`ON CONSTRAINT` didn't know a key's given name.

**Cause.** The source sees each row as a statement of its own, so the query refused every repeated key. The parser dropped the
name.

**Fix.** A row is changed twice exactly when one that is not the last with its key changes it. The query numbers each key's rows
from the end, and the source refuses to store any but the last. A table keeps its key's name. The numbering was [later replaced](rare-statements-differ.md).

**Test.** Lines of `sessions.sql`.

**Cost.** A table's stored definition has one more field.
