# Default privileges opened a revoked table again

Scripts: `security/restore-reopens-a-revoked-table-by-default-privileges` and `security/republished-table-is-reopened-by-default-privileges`. Found by models testing the operator's tools and the clients.

**How it showed.** A role could read a followed table that it had been revoked from, after the table left the publication and came back, or after a restore beside a dump.

**Cause.** Each table that the last catalog lacked got the default grants, as if it had just been made.

**Fix.** When a table departs, the catalog notes the defaults that it lacked. They are withheld from the same table, known by its identity or its oid, and from all the first tables of another database, since any may be that one renamed.

**Test.** `FirstGrantsTest`, which needs the new record, and the scripts.

**Not chosen.** Remembering every departed table would grow with each scratch table upstream. Withholding from all of another database's tables until `REATTACH` would silently switch the defaults off for tables that really are new.

## Tables that were away

Scripts: `security/table-that-was-away-gets-a-later-default-privilege` and `security/table-that-was-away-at-a-dump-is-reopened-by-default-privileges`. Both were known gaps of that fix, and both leaked.

**Cause.** A table that had all its defaults was not remembered, so a rule that was made while it was away reached it. And every departure was forgotten at the first tables of another database.

**Fix.** Every departure is remembered, and a new rule is added to what each lacks. One ends only when its table is back: by identity or oid, or in another database by name.
The objection above is met by a bound. Beyond 1,000, the oldest departures become one record for all oids up to theirs. That errs toward no grant, and only for a table that is older than those and is published for the first time.

**Not chosen.** Giving defaults only to oids above the highest that was known when the rule was made. A table that is made first and published later, as migrations do, would get none.

A table that was renamed while it was away, and returned after a dump, [was mended later](renamed-table-was-reopened-after-a-dump.md).
