# A view that was made while a standby lagged read the old table

**How it showed.** Two tables exchanged names on the primary, while the standby was 8 s behind. A view that was created afterwards, even with `min_frontier`, read the table that used to have the name, for good.
A tester who had not written the code found it with a script. The same tester found that a `GRANT` right after such a swap, with no lag at all, opened the old table (`grant-after-a-rename-opens-the-old-table`).

**Cause.** `CREATE` checked its names at a fresh moment, and took one that lacked the source for good enough. `GRANT` and `REVOKE` made no check.

**Fix.** A fresh moment now comes with the latest moment of each source that it lacks. `CREATE` waits for `min_frontier`. Without that, it asks the primary whether its tables and columns still have their names, and waits for a later moment only if not.
A missing name waits for `min_frontier` too. `GRANT` and `REVOKE` do as `CREATE` does.

**Rejected.** Waiting whenever the source is behind: a view could not be created while a standby is stuck.

**Test.** `RenamedNamesTest.aViewOrAGrantWaitsForAStandbyThatIsBehindOnlyIfItsNamesHaveChanged`. Its first half was seen failing without the fix.

**Cost.** One connection to the primary for a `CREATE` over a source that is behind. If a snapshot has given its tables other identities than their oids, it always waits.

**Left.** With no `min_frontier`, a view goes by the last known names if the primary doesn't answer, or the source is stopped or in a snapshot. That is as if it had been created before the renaming.
