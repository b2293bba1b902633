# Writes were acknowledged under DDL that had voided them

Also `paused-gateway-writes-to-a-dropped-column`, `copy-and-drop-loses-a-write`, `alter-adds-not-null-under-a-big-commit` and
`new-table-with-an-added-not-null-column-refuses-valid-rows`.

**How it showed.** A gateway with an old catalog wrote to a dropped table or column, and was acknowledged. A write landed between a migration's
copy and its drop. A big commit put NULLs into a new `NOT NULL` column.

**Cause.** The catalog committed first. The source was told afterwards, if at all, and never refused a plan for its columns. A transaction's reads were
checked at the source's commit, and not at the catalog's. A workspace that was kept could even commit into a table known to be dropped. A new table
was checked for rows, where it should have been checked for NULLs.

**Fix.** Such DDL first commits a fence at the source, with its reads, and then commits in the catalog only if nobody has decided that fence
([the protocol](../../docs/internals/writes.md#ddl-beside-writes)). The source checks the columns that each statement uses. The column that was added, checked and dropped
again is gone.

**Rejected.** Refusing every plan of an older generation is simpler, but fails each open transaction and each cut-off gateway that never touched the
column. Letting the waiting gateway end a leftover fence would leave it up while no gateway can reach the controller.

**Tests.** `FencesTest` and `DdlAndWritesSimulationTest`. `DroppedTableSimulationTest` used to cut its gateway off before the `DROP`, which now refuses it, and
kills the gateway as the catalog commits instead. `RacesSimulationTest` expected the column to be dropped again while the transaction's other changes stood, and now expects none of them. The migrations of the seeded test first all ran on clients with random timeouts, and in one seed none could finish.

**Cost.** That DDL needs the source's quorum, and two more round trips. Statements on its table wait meanwhile. `TableDef` stores a generation.
