# A table that was renamed while it was away was reopened after a dump

Script: `security/table-that-was-renamed-while-away-is-reopened-after-a-dump`. Found by a model testing PostgreSQL sources, from a gap that [an earlier fix](default-privileges-reopen-a-revoked-table.md) had noted.

**How it showed.** A revoked table left the publication and was renamed, and its database was moved by a dump. When it was published again, default privileges opened it.

**Cause.** In another database a departed table was known only by its name, unless it was among the first to be followed there. Any other counted as new.

**Fix.** The connector notes the highest oid of any table that a database has when the source comes to it, published or not. A table up to that oid may be any departed one, and gets no default that such a one lacked.
The oid is a field of the table's definition from version 8, so the controller applies an older command as it always did.

**Not chosen.** Withholding from every later table while a departure is unaccounted for: one scratch table that was dropped before a move would switch a default off for good.
Taking the publication's own oid for the bound, which needs no new field: `pg_dump` does make it last, but a person may make it first.

**Test.** `FirstGrantsTest.evenUnderAnotherNameButNotAsATableThatWasMadeThereSince`.

**Cost.** A source that came to its database before version 8 takes the bound from the first table that is published afterwards. That table may lack a default that it should have had.
