# Last known names are used while the primary is down (open)

Script: `wrong/view-made-while-the-primary-is-down-reads-the-old-table`. Found by the developer and by a tester, by reading the fix that checks a new view's names against the primary.

**How it shows.** If the primary doesn't answer or the source is stopped, a new view or a `GRANT` goes by the names that Freshet last knew. So does a `REVOKE` while the source is behind.
After a swap of tables that Freshet has yet to see, it then means the old table for good.

**Cause.** Nobody is left to ask, and the statement doesn't wait.

**Tried.** Earlier versions of that check waited in more cases. Testers found five ordinary statements that then hung, where the release returned at once, so the waits were narrowed.
Waiting whenever the primary is down has not been tried.
