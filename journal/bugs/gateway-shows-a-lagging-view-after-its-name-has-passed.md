# A gateway showed a lagging view after its name had passed

Script: `wrong/gateway-shows-a-lagging-view-after-its-name-has-passed`. Found by a model testing the refresh.

**How it showed.** One gateway answered with the new view. Another, which had missed the swap, then answered with the old one, at an earlier frontier.

**Cause.** A gateway learned that its names were out of date from the moment of the view that it read. A view that is behind is still at a moment from before the swap.

**Fix.** The controller tells each shard the last version in which a name passed, in its log. The shard's confirmation, which every read and new subscription waits for anyway, carries it. The mirror puts it on the moment that it shows, so the existing checks of SQL, HTTP and forwarded reads all see it.

**Test.** `RenamingSimulationTest.aGatewayThatHasMissedTheSwapDoesNotShowAnOldViewThatIsBehind`.

| Not chosen | Why |
| --- | --- |
| Ask the controller when the moment is old | The gateway may be unable to reach it, and must serve stalled views through an outage of the controller. |
| Use the shard's version of the whole catalog | Any DDL would stop a cut-off gateway's reads. |
| Tell the leader without logging it | Its successor wouldn't know. |

**Cost.** Three optional fields. A cut-off gateway's lagging views give `57P03` after a swap, as its current ones did.

**Left**, by reading. A shard hears some 10 ms after the commit, or later if it is cut off from the controller. Until then a gateway that has not heard either can show the old view. Closing that needs the two steps of a replacement for every renaming.
