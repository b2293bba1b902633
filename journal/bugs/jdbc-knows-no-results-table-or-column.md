# JDBC knew no result's table or column

Script: `promise/jdbc-knows-no-results-table-or-column.py`. **Found by** a model testing clients. 0.4.0 has it too.

**How it showed.** `updateRow` gave `42601`, and a result's metadata had no table, and said that a serial key is nullable.

**Cause.** A row description had zeros for each column's table and number.

**Fix.** A result of a `SELECT` that is a column of a table or view in its own `FROM` has them (`ResultOrigin`). No attempt failed.
Through a subquery, a cursor or `RETURNING` they are still zeros, which the protocol allows.

**Test.** `DefinitionsTest.aDriverLearnsWhichColumnAResultShows`.

**Cost.** The first statement that is planned after a change of the catalog walks it once, for the OIDs. A driver that is asked for such metadata now queries the catalogs. Nothing was timed.
