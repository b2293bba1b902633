# A woken view never goes on in a quiet shard

Script: `hang/woken-view-never-goes-on-in-a-quiet-shard`. Found by a model testing [the gateways as witnesses](restarted-source-takes-no-writes-without-the-controller.md), of which it is a regression. It was never released.

**How it showed.** A view that had been stopped at a limit stayed at its frontier for good, unless another view wrote to its shard.

**Cause.** A bookmark came to name the entry in hand. The shard still added one to it, and waited for the controller to log an entry that never came. The developer had not read that caller.

**Fix.** It adds nothing, at no cost.

**Test.** `StoppedViewSimulationTest.itGoesOnThoughNoOtherViewWritesToItsShard`.
