# EXECUTE cut its arguments

Scripts: `execute-cuts-char-values`, `execute-cuts-char`.

**Seen:** `'USD'` for a `char(3)` parameter was stored as `'U  '`, and `false` was taken for an integer.

**Cause:** the gateway wrote `CAST(x AS type)` as text. `character` reads back as `char(1)`, and the cast was explicit.

**Fix:** `ArgumentBinder` converts the arguments to the parameters' own types by assignment casts. No type goes through text.

**Test:** `ArgumentsTest`, against PostgreSQL. **Cost:** an argument that needs an explicit cast now gets `42804`, as in PostgreSQL.
