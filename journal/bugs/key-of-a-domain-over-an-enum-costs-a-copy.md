# Rows could not be looked up by a domain over an enum

**Found by** a model reading the connector. `promise/key-of-a-domain-over-an-enum-costs-a-copy` shows it. Domains over `citext` and over an array worked.

**Cause.** PostgreSQL has no `=` for such a domain. So a row that entered a filter had its table copied.

**Fix.** The key goes through a `CASE`, which gives the base type and is folded away. A cast would need the use of the type's schema.

**Test.** `RowQueryTest`, which also sees that the index is used.

**Cost.** None.
