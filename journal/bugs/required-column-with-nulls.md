# A required column with nulls: not reproduced

Suspected by a model reading the journal, whose [page on altering tables](../altering-tables.md) says that a gateway's death may leave nulls in a column that was added as `NOT NULL`.

That page is older than fences. The source now checks that the table is empty and fences it in one commit, and holds every write until it has the outcome, from the controller if need be.
`DdlAndWritesSimulationTest.aRequiredColumnHasNoNullsWheneverItsGatewayDies` kills the gateway at 12 points of the commit, and then inserts through one that has not heard of the column. Either the row is stored and the column
never comes, or the row is refused. Nothing was changed.
