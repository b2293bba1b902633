# A NULL in a rollup's key

Scripts: `wrong/write-with-a-subquery-misses-a-rollups-null-group` and `wrong/top-rows-of-a-join-lose-a-rollups-null-group`. A model testing the core found them.

**How it showed.** An `UPDATE` or `DELETE` with a subquery, `FROM` or `USING` passed over the rows whose key has a NULL. A view of a join's first rows showed NULL for such a row's totals.

**Cause.** Rollups brought keys that may be NULL, and three places still found a row again by `key = value`: the write for each row of a query, the read that validates it, and `LateParents`.

**Fix.** `TableDef.keyComparison` gives `IS NOT DISTINCT FROM` for such a table, and the primary looks that up by key, so the write costs what it did. `LateParents` leaves such a parent alone, since a NULL key can't be told from an outer join's missing parent.
The other users of the key in the binder and the gateway were read, and assume only that it is unique.

**Tests.** `DdlAndWritesSimulationTest.aWriteThatAQueryFeedsFindsARollupsRowsUnderNullKeys`, and `ScaleTest.theFirstRowsOfAJoinHaveTheColumnsOfAParentWhoseKeyIsNull`.
