# Names were trusted while the primary was down

Scripts: `wrong/view-made-while-the-primary-is-down-reads-the-old-table` and `security/revoke-while-the-source-is-behind-misses-a-swap`. Both cases were known when
[the check of names](view-made-while-a-standby-lags-reads-the-old-table.md) was written, and were left. The developer wrote the second script.

**How it showed.** Two tables were swapped, and the primary stopped before the standby had replayed that. A view that was made then read the old table for good. A `REVOKE` missed the table
that had the name whenever the source was behind, even with the primary up.

**Cause.** A primary that didn't answer, or a stopped source, was taken to mean that nothing had changed. `REVOKE` didn't ask, because it must not wait.

**Fix for views and grants.** They wait until the primary answers or the source has a later moment, and a notice says so after a second. Neither a new view nor a granted table can be read before that anyway.
A stopped source has no such moment to come, so there the statement goes through if the primary vouches for its names, and otherwise gets `55000`. The server that is asked is the one that the capture nodes take for the
primary, since after a failover the old one may still answer.

**Fix for `REVOKE`.** It applies at once to the table that has the name in the catalog. Unless the primary vouches for the name within a second, the role also keeps a `Revocation`: whenever the catalog gives the name to another table,
that loses the privileges in the same change. The capture nodes end it once the source has a moment from after the statement. It is in the catalog, so restarts and backups keep it.

**Rejected, without a trial.** Letting a view or a grant through, and failing it once the log shows a renaming. A grant would open the wrong table's `freshet.changes` meanwhile. And the log doesn't tell whether a renaming came just before
the statement or just after, so a view could only be failed, long after its `CREATE` had succeeded. For a `REVOKE` that doubt is harmless, as both tables lose the privilege.

**Test.** `RevocationsTest`, and `RenamedNamesTest.noStatementGoesByANameThatOnlyTheCatalogStillHas`.

**Cost.** `CREATE MATERIALIZED VIEW` and `GRANT` on a source's tables are unavailable while its primary is. A `REVOKE` on a source that is behind takes up to a second more, and after a swap takes the privilege from both tables.
Roles have one more field in format 4, and the controller's log two more kinds of change.
