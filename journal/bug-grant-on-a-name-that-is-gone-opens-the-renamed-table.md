# A grant on a name that is gone opens the renamed table (open)

Script: `security/grant-on-a-name-that-is-gone-opens-the-renamed-table`. Found by a tester who had not written the code, twice, with a control that passes.

**How it shows.** With the standby 6 s behind, a `GRANT` and a new view on a table's former name succeeded, and meant the renamed table. With no lag both give `42P01`.

**Cause.** By reading, since `d03bcb31` `PostgresSources.differs` is true only if another table has the name by now.

**Tried.** Nothing yet.
