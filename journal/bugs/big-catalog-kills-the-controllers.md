# Nothing bounded the catalog

Scripts: `big-catalog-kills-the-controllers`, `big-ddl-transaction-kills-the-controllers`.

**How it showed.** A transaction with over 64 MB of DDL failed an assertion in each leader in turn. A catalog of about 130 MB ran the controllers out of memory.

**Fix.** A writer refuses changes of over 48 MiB. The leader measures what a change would make of the catalog, since a long default is repeated in every plan that reads its table,
and refuses growth past 32 MiB. The refusal goes through the log as an inquiry, because an earlier leader may have committed the same request.

**Rejected.** A limit of 16 MB for one transaction would have kept a full catalog from being restored, which takes one.

**Tests.** `CatalogDeskTest`, `OversizeSimulationTest.aTransactionWithTooMuchDdlIsRefusedWhole`.
They were seen failing with the fix undone.

**Cost.** The leader applies each change twice. Bigger catalogs can only shrink.

Controllers that a catalog had already run out of memory [start again](clusters-that-a-release-broke-cannot-start.md).
