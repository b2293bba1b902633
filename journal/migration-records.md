# DDL and rows in one transaction, and serial keys

knex locks a row, runs a migration's DDL and records it, all in one transaction, in tables with `serial` keys. It was the last outside tool's job that failed.
The catalog and a source are two logs.

## Committing both

| option | verdict |
| --- | --- |
| Rows first, then the catalog, or the reverse | A crash between them records a migration that never ran, or runs one twice. Not built. |
| A prepared change in the catalog, decided by the source | Every other DDL, switch and backup would have to respect it. Not built. |
| The catalog carries the statements, and the source runs them again | Plans of writes would become a stored format. Not built. |
| **The source holds the net rows behind a fence, and the catalog decides** | Fences already park requests, outlive failovers and ask the controller when a gateway dies. It needed one field of a table, and no new log entry. |

What reading the code showed, before any test:

- DDL passes the fences of its own tables. A second one would have overwritten held rows whose transaction then commits. It now conflicts.
- The rows and the lifting of each fence are separate entries, so a new primary may see the rows landed and a fence still up. Landing compares with what is there.
- A write that was bound to the transaction's own `ADD COLUMN` would teach the source a revision that may never commit. It stays refused.
- Between the catalog's commit and the landing, a moment has the DDL and not the rows. To keep the source out of moments meanwhile would stall all its views
  for seconds if the gateway died. So gateways and backups bring the news themselves, once for each number, and take another moment. A gateway that can't
  reach that source then waits, though the controller can. Workers do nothing of the kind, so a table that a materialized view reads stays refused.

The first simulation kept records and DDL together in all 12 seeds, but in two no rival `ALTER` got through. One rival was invalid SQL. Also, a transaction that
lost the race for one table left its fence on the other for 2 s. A gateway now aborts its own fences when the catalog refuses it.

## Numbers

A sequence outside transactions doesn't suit a primary that runs an open transaction again at each step, and compares the answers: `RETURNING id` would
always differ. Ranges from the catalog would void every gateway's plans at each draw, and number out of order. So a transaction counts on from the table's
last committed number, and the primary logs 32 ahead. Only a whole key may be serial, since the key is what makes two transactions with one number conflict.
A failed insert uses no number, so a taken one would fail for ever. It is passed over, which gives PostgreSQL's numbers wherever PostgreSQL has no error or rollback.

**Tests.** `MigrationRecordsSimulationTest` (`-Dddl.seeds=N`), and the real knex beside PostgreSQL in `ToolsTest`. Inserts with serial keys have not been timed.
