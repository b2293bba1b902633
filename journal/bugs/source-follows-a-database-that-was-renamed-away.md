# A source followed a database that had been renamed away

Script: `wrong/source-follows-a-database-that-was-renamed-away`. Found by a tester who had not written the code, twice, with a control that passes.

**How it showed.** A restored copy was swapped in for the followed database by renaming. A source that decoded a standby went on showing the old one as fresh, even under `min_frontier`.

**Cause.** A primary refuses to rename a database that has sessions, but a standby replays that and keeps its own. The stream stayed in the old database, while positions were read from the new one. Both share one log, so no check of the history failed.

**Fix.** The fingerprint that is checked behind every batch has the database's name, and a change of it ends the try before the batch is logged. A new try stops if the tables' database is not the one in the ledger,
until `RESYNC` or until the old one has its name again. A slot that was left in the old database is made again.

**Test.** `PostgresErasuresTest.aCopyThatTakesTheDatabasesNameStopsTheSource`, which was seen failing without the check of the name. A trial with two standbys went through a plain renaming, a swap and its undoing, `RESYNC` and the loss of the decoded standby.

**Cost.** A database that is dropped and loaded again under its name now needs `RESYNC` too. If the role may not call `pg_control_system()`, the ledger doesn't name its database, and the source takes a new snapshot instead of stopping.
