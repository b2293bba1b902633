# A view that was made while a standby lagged read the old table

**How it showed.** Two tables exchanged names on the primary, while the standby was 8 s behind. A view that was created afterwards, even with `min_frontier`, read the table that used to have the name, for good.
A tester who had not written the code found it with a script. The same tester found that a `GRANT` right after such a swap, with no lag at all, opened the old table (`grant-after-a-rename-opens-the-old-table`).

**Cause.** `CREATE` checked its names at a fresh moment, and took one that lacked the source for good enough. `GRANT` and `REVOKE` made no check.

**Fix.** A fresh moment now comes with the latest moment of each source that it lacks. `CREATE` waits for `min_frontier`. Without that, it asks the primary whether its tables and columns still have their names, and waits for a later moment only if not.
A missing name waits for `min_frontier` too. `GRANT` does as `CREATE` does.

Another tester who had not written the code found three holes in that, with scripts. It compared identities, which a `RESYNC` changes, so after one every such statement waited for a standby that was down
(`create-view-waits-for-the-standby-after-any-resync`). It missed renamed labels (`view-made-while-a-standby-lags-has-the-old-labels`). And it was skipped in a later snapshot (`view-made-during-a-new-snapshot-reads-the-old-table`).
It now compares oids, names and types, and does so in a snapshot too. The same tester found it skipped before a restored source's first moment (`grant-just-after-a-restore-opens-the-old-table`), and a third that a `REVOKE`
waited for an added column (`revoke-waits-for-a-standby-after-an-added-column`). Grants now look at the table's name alone.

A fourth found three more needless waits: after an upgrade, for a dropped table, and for an unread table with the same enum (the scripts in `hang` whose names have `wait`). The check now asks only whether a name that is used
means something else, and `REVOKE` never waits.

**Rejected.** Waiting whenever the source is behind: a view could not be created while a standby is stuck.

**Test.** `RenamedNamesTest.aViewOrAGrantWaitsForAStandbyThatIsBehindOnlyIfItsNamesHaveChanged`. Its first half was seen failing without the fix.

**Cost.** One connection to the primary for a `CREATE` over a source that is behind.

**Left then.** A primary that didn't answer, a stopped source, and `REVOKE`: see [their fix](names-are-trusted-while-the-primary-is-down.md).
