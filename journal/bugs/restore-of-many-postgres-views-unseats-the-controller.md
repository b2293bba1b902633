# A restore of many PostgreSQL views unseated the controller

Script: `hang/restore-of-many-postgres-views-unseats-the-controller`. Found by a tester who had not written the code, on an overloaded machine.

**How it showed.** Restoring 3,000 views took the controller through up to 59 terms in 90 s. The restore failed, or its views didn't fill.

**Cause.** A profile of the voters' main loops showed two costs, of about a third of the samples each. Every new leader paid both, and was unseated before it had placed the views.

- Each watcher that connected was sent the whole catalog in one turn of the loop, since a fast link is always writable.
- Each round of placement searched the plans of the unplaced views for scans, which hashed every column of their tables.

And `restore` gave up at the first batch of definitions that met an election.

**Fix.** The pieces of all watchers' catalogs are encoded one in each turn. A scan is hashed by its table's id. `CatalogLoad` sends a batch again if it was not committed, or if it has only views, which the catalog takes once.

| build | one run each | load on 32 cores |
| --- | --- | --- |
| before, under the profiler | the restore failed | 93 |
| before, under the profiler | 18 elections, and the view answered after 27 s | 47 |
| the controller's fixes, under the profiler | the restore failed | 67 |
| the controller's fixes | 2 elections, 4 s | 71 |
| all three | 4 elections, 2 s | 97 |

**Tests.** `BigCatalogTest.aLinkThatTakesEverythingGetsOnePieceInEachTurn` and `CatalogLoadTest`, seen failing with their fixes undone. The hash has no test.

**Cost.** A millisecond for each megabyte of a catalog that is sent. A big change still holds the loop for 300 ms or more on such a machine, so a few elections remain.
A batch of tables or roles whose outcome is unknown still ends the restore, which can be run again.
