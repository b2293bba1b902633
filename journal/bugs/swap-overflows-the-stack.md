# A swap of views overflowed the stack

Found by CI. It was never in a release.

**How it showed.** In five simulations, statements gave `54001` while a swap for an identical view was open and a plain view existed.

**Cause.** Since [an owner's regained right is a birth](../births.md), each change of the catalog asks which views are withheld. That undoes open swaps by another change, which asked again.

**Fix.** A catalog that is only looked at records no births (`Catalog.suppose`).

**Tests.** `RenamingSimulationTest`, `MigrationsSimulationTest` and `ModelBuildsSimulationTest`.
