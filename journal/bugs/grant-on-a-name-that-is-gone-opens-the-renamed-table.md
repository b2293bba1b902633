# A grant on a name that is gone opened the renamed table

Script: `security/grant-on-a-name-that-is-gone-opens-the-renamed-table`. Found by a tester who had not written the code, twice, with a control that passes.

**How it showed.** With the standby 6 s behind, a `GRANT` and a new view on a table's former name succeeded, and meant the renamed table. With no lag both give `42P01`.

**Cause.** Since `d03bcb31` the check on the primary asked only whether another table had the name by now. It could not ask more, since it did not know which tables the statement had named:
a dropped table would have held up `GRANT ... ON ALL TABLES`, and a renamed child a view of its parent.

**Fix.** The binder reports the tables and enums that the text names. `UsedNames` gives the primary's tables the names that the capture nodes would, and each named table must keep its own. A name that no table
would get fails at once with `42P01`, so nothing waits for it. `ALL TABLES` waits only if a name has passed to a table that Freshet doesn't have yet. It used to wait after any swap.

Two more of the kind were found by the developer, by reading:

- Just after an upgrade, tables have no oid in the catalog, and nothing was compared (`wrong/view-made-just-after-an-upgrade-reads-the-old-table`). They are now recognized by the identities that were made from their oids.
- The check was left out before a new source's first moment, since the first snapshot goes by names. But a snapshot on a standby can be older than the statement
  (`wrong/view-made-during-the-first-snapshot-reads-the-old-table`). It is no longer left out.

**Test.** `UsedNamesTest`, and `RenamedNamesTest.noStatementGoesByANameThatOnlyTheCatalogStillHas`, which was seen failing without the fix. So were the two new scripts.

**Cost.** During a first snapshot, a view or a `GRANT` takes a moment and one connection to the primary, and waits for the snapshot if a table that it names has been altered since `CREATE SOURCE`.
A table with no oid in the catalog, whose identity was not made from its present oid either, can't be recognized. A statement that names it waits whenever its source is behind.
