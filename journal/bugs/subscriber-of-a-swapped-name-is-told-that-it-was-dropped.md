# A subscriber of a swapped name was told that it was dropped

Script: `promise/subscriber-of-a-swapped-name-is-told-that-it-was-dropped`. Found by a model testing the core.

**How it showed.** A gateway that was paused over a swap and the old view's drop gave `42P01`, on which a client gives up, and not `72000`.

**Cause.** The store's news of the drop came before the catalog's news of the swap. And a catalog that had both was read as a drop.

**Fix.** Any subscription whose view the store has dropped waits for the catalog. If the name has passed to another view there, that is `72000`.

**Test.** `RenamingSimulationTest.aSubscriberWhoseGatewayMissedASwapAndADropIsToldToComeBack`.

**Cost.** A gateway that is cut off from the controller tells of a drop only when that heals.
