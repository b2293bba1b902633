# A name showed its old view on a cut-off gateway until the shard had heard

Script: `wrong/name-shows-its-old-view-until-the-shard-has-heard`. Found by `NameHistorySimulationTest`, and shown on real processes by a model testing the fixes.

**How it showed.** After a swap, one gateway showed the new view. Then one that was cut off from the controller showed the old one, at the same frontier or an earlier one.

**Cause.** Such a gateway learns of a swap from the old view's shard. The controller told gateways at once, and shards 10 ms and a commit later, or not at all if they were cut off too.

**A wrong turn.** The generated test was loosened twice to allow for this, with no trace. With its first strictness, 7 of 24 seeds failed.
In all seven, the bad read began while gateway-1 had the swap's version, and gateway-2 and every store the one before.

**Fix.** [The new meaning waits](../passing-names.md) until all gateways or all shards have heard.

**Test.** `NameHistorySimulationTest`, strict again, and `RenamingSimulationTest.aNameDoesNotPassWhileAGatewayAndAShardHaveBothMissedIt`. Both failed without the fix.
The script took it for granted that the swap succeeds during the cut, which no fix without clocks allows. It now forbids the old view once the swap has returned or been seen, and wants the new one on both gateways after the cut. It shows the bug without the fix.
