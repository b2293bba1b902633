# A sink stopped when two rows traded a unique value

**Found by** a model testing as a new user would. `testing/bugs/hang/sink-stops-when-two-rows-trade-a-unique-value.py`.

**How it showed.** The table had a second unique column. Two rows traded its values, and the sink stood still for good.

**Cause.** PostgreSQL checks an index row by row, so no `UPDATE` can do that.

| Option | Verdict |
| --- | --- |
| Refuse any other unique index | `LIKE ... INCLUDING ALL` makes one, and most never meet a trade. |
| Go by way of null | Not for a `NOT NULL` column. |
| Delete and insert | It loses the table's own columns, and a foreign key could cascade into the user's rows. |
| **Defer a deferrable constraint. Otherwise delete and insert in one statement, with all columns, where no trigger, rule or foreign key can see that** | The rest was refused at `CREATE SINK`, which [was a mistake](sink-refuses-a-table-with-a-trigger-and-a-unique-column.md). |

**Test.** `TableIntegrityTest.letsRowsTradeAUniqueValue`. Its case without `DEFERRABLE` failed before.

**Cost.** Without `DEFERRABLE`, each trade costs a load, and logical decoding shows that load's changed rows as deletes and inserts.
