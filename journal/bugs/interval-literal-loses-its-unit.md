# An interval literal lost its fields

Scripts: `interval-literal-loses-its-unit`, `interval-literal-loses-its-fields`.

**Seen:** `'3 days 4'` for an `interval day to hour` column was stored as 3 days, in a lone simple query.

**Cause:** literals become parameters so that plans can be shared, and a parameter is read without the column's fields. The
guard went by how the text looked, and knew only bare numbers.

**Fix:** a template is dropped if binding makes an interval of any of its parameters.

**Test:** `ArgumentsTest`, against PostgreSQL. **Cost:** such statements are planned once for each text.
