# A grant passed to another MySQL table of the same name

**Found by** a model testing what was only suspected; a model testing the connectors found its mirror.

**How it showed.** A role read `salaries` once that had been renamed to `notes`. And a default privilege that was revoked from a table came back when the table was renamed.

**Cause.** A table's identity was a hash of its name.

**Fix.** From version 8 a table gets a new identity whenever its name may have passed on, with the old one as a namesake. Views follow that, and grants only by `REATTACH`. A table that comes by a renaming gets no default that an earlier one lacked.
A new snapshot searches the log that it passes over for such statements, so that `RESYNC` keeps grants. Carrying the identity along with a renamed table would have views follow a migration tool's old table.

A model testing the fix found two more ways back to a revoked default: `REATTACH` for a table that was seen ahead of its renaming, and a renaming while the table was left out. Both are closed.

It costs a `REATTACH` after each swap, and after a restore.

**Tests.** `MysqlTablesTest.aGrantStaysWithItsTableUntilItIsReattached` and `aDefaultPrivilegeThatWasRevokedDoesNotComeBackByRenaming`.

**Shown by** `security/grant-passes-to-a-new-mysql-table-of-the-same-name`, `security/renamed-mysql-table-is-reopened-by-default-privileges`, `security/mysql-table-renamed-while-left-out-regains-a-revoked-default` and `security/reattach-opens-a-renamed-mysql-table-that-was-seen-early`.
