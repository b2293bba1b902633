# Clusters that a release had broken could not start

**How it showed.** The developer broke clusters with `6086a119`, as the scripts in `testing/bugs/crash` do, and started each with this build on the same 6 GB plan.

| broken by | at first | now |
| --- | --- | --- |
| A count that overflows, a view's row of 70 MB, or 72 MB of DDL in one transaction | Started, and took the `DROP` | |
| A view of 900 MB on disks of 500 MB | The stores filled their disks again while they replayed their logs | Started, and served the other view after 17 s |
| A catalog of 144 MB | The leader ran out of direct memory, sending it whole to five nodes | Started, and dropped a table after 13 s |
| 4,000 small views | Started, but had no moments for minutes, so nothing could be read | Served after 81 s, on a busy machine |

**Fix.**

- Every view is computed again after an upgrade. So a store's voter that finds an earlier release's folder, and no room for it a second time, starts empty.
- The catalog travels and is checkpointed a megabyte at a time, as fast as each link takes it. A link that was full at a pulse used to be closed, so a catalog of a few megabytes could never
  cross a slow network. A gateway keeps no copy on disk of one that is over the limit.
- Renewing a view took three changes of the catalog, and each costs as much as the catalog is big. That would have hit any upgrade with thousands of views. Renewals now go 200 to a change,
  though each switches by itself, and all the switches that are due take each step together.

**Rejected.** Emptying every store at an upgrade would keep `AFTER` from resuming across it. Emptying one whenever its disk is full would throw views away for a neighbour's brief excess.

**Tests.** `OversizeSimulationTest.aShardWhoseDisksAnEarlierReleaseFilledStartsAndTakesADrop`, `BigCatalogTest` and `RenewalSimulationTest`, each seen failing with its fix undone.

**Cost.** Version 3 of `controller/watch`, a new kind of piece in the controller's checkpoint, and a new change of the catalog.
