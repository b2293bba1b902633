# Default privileges opened a revoked table again

Scripts: `security/restore-reopens-a-revoked-table-by-default-privileges` and `security/republished-table-is-reopened-by-default-privileges`. Found by models testing the operator's tools and the clients.

**How it showed.** A role could read a followed table that it had been revoked from, after the table left the publication and came back, or after a restore beside a dump.

**Cause.** Each table that the last catalog lacked got the default grants, as if it had just been made.

**Fix.** When a table departs, the catalog notes the defaults that it lacked. They are withheld from the same table, known by its identity or its oid, and from all the first tables of another database, since any may be that one renamed.

**Test.** `FirstGrantsTest`, which needs the new record, and the scripts.

**Not chosen.** Remembering every departed table would grow with each scratch table upstream. Withholding from all of another database's tables until `REATTACH` would silently switch the defaults off for tables that really are new.

**Left.** A table that is out of the publication while its database is dumped, and returns later, counts as new. So does one that is away when the rule is made.
