# Until the version was raised, two of 0.4.0's wrong answers remained

Script: `wrong/swaps-before-the-raise-mislead-readers`. Found by a model reading [the earlier fixes](swaps-and-subscribers-before-the-raise.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A swap for a view that stood still took the name back. | Version 5 can't record that a name reads no new source, and took that for granted. | It takes the opposite for granted, and waits. |
| After an identical swap, replacing the new view changed the old one's dependents. | At version 5 a trade is final. | While both views remain, replacing either gives `55000`. That also holds after the raise, for trades from before it. |

**Not chosen.** Trading back by 0.4.0's marks would also move the dependents that were made after the swap. Not trading would let dbt's `CASCADE` drop views that 0.4.0 keeps.

**Test.** `RenewalTest.neitherViewOfAnEarlierReleasesTradeIsReplacedWhileBothRemain`. The first has only the script, since the simulation can't run at version 5.

**Cost.** Until the raise, a replaced plain view waits while one of its sources is away.

What this left has [its own page](new-meanings-show-apart-before-the-raise.md).
