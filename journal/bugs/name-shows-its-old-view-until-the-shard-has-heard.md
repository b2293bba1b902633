# A name shows its old view on a cut-off gateway until the shard has heard

Script: `wrong/name-shows-its-old-view-until-the-shard-has-heard`. Found by `NameHistorySimulationTest`, at seed 4, and shown on real processes by a model testing the fixes. **Open.**

**How it shows.** Just after a swap, one gateway shows the new view, and then one that is cut off from the controller shows the old one, at the same frontier or an earlier one. The frontier went back in 2 of 24 seeds, though it was first thought unable to.

**Likely cause.** Such a gateway learns of a swap from [the old view's shard](gateway-shows-a-lagging-view-after-its-name-has-passed.md). The controller tells gateways at once, and shards 10 ms and a commit later. If the shard is cut off too, and the view is behind, that lasts as long as the cut, and the name's frontier goes back.

| Option | Why not |
| --- | --- |
| Answer the swap only once the shards have heard | Readers see the new view before the answer. |
| Show the new view only once its own shard has heard | The old one may be on another. |
| Close the old name at its shard first, as a replacement does | It would work, but makes every renaming a commit of two phases. It was not tried. |

**Test.** `RenamingSimulationTest.openBugAGatewayShowsTheOldViewWhileItsShardHasMissedTheSwapToo`, which is expected to fail. It holds the shard back, since the seed's race moves with any change of timing.
The generated test now allows an earlier definition at a frontier that is no later than any which a later one has shown, until the swap is acknowledged.
