# A drop of nothing failed beside a silent gateway

**Found by** the model that had made [second tries wait](cut-off-gateway-honours-a-right-that-is-gone.md#a-second-try-that-succeeded), reading its change. `promise/drop-of-nothing-fails-beside-a-silent-gateway` shows it.

**How it showed.** While a gateway lacked any revocation, `DROP TABLE IF EXISTS scratch` took 5 s and gave `40003`, though no such table had ever been.

**Cause.** A statement with nothing to do may be a second try. The gateway told the controller only that, so it waited for every narrowing so far.

**Fix.** A drop of tables, views or schemas sends the names that it looked for. The controller already keeps the names in each narrowing that some gateway lacks, and waits only for those.
It now keeps them when no ordinary role is left too, since one can be made before the second try.

**Test.** `StaleCatalogSimulationTest.takingRightsSucceedsOnlyOnceEveryGatewayHasHeard`.

**Cost.** One more kind of premise, from version 6.

**Left.** A new leader of the controller can't know which names a silent gateway has, so under it such a drop still waits. So do those of functions and sources, and an `ALTER` with nothing to do.
