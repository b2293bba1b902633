# A MySQL that crashes just after it stops syncing keeps lost rows in Freshet

Script: `wrong/mysql-that-crashes-just-after-it-stops-syncing-keeps-lost-rows`. Found by a model testing the fixes.

**How it showed.** Freshet ran throughout. Within 2 s of a commit that it took, the primary's syncs were switched off, a row was inserted and the server was killed. The crash took the row, and Freshet showed it for good. With 3 s after that commit, the table was copied and was right.

**Cause.** `Lineage.JUST_BEFORE` takes a stream that came within 2 s of a crash to have seen the setting. It has seen it only as of its last batch. [The design](../mysql-proof.md#what-is-left) names this window.

**Fix.** No clock excuses a crash: every table with commits that were not taken is copied. [The design](../mysql-proof.md#rows-that-no-log-vouches-for) has the cost. The script is the test.
