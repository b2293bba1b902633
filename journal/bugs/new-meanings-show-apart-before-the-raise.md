# Until the version was raised, a name's two meanings showed side by side

Script: `wrong/new-meanings-show-apart-before-the-raise`. Found by a model reading the fixes that need version 6.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A replaced function answered beside a view's rows of the old one. | Version 5 can't fill views ahead of the commit. | The function's readers wait while any materialized view has an earlier query of it. That also covers a view that was made during the replacement. |
| A cut-off gateway showed the old view after a swap. | Version 5 has no [mark for a passing name](../passing-names.md), and its shards tell of no swap. | The controller first calls the roll, by an empty change. If a gateway neither answers nor has ended, it refuses the swap. |
| After an identical swap, dependents read with the new owner's rights. | The trade is final. | It is refused if the old view has dependents and another owner. |

| Not chosen | Why |
| --- | --- |
| Refuse every such replacement or swap | Programs that ran on 0.4.0 would fail throughout an upgrade. |
| Switch the views at the commit | [Their readers waited for the whole fill](replaced-function-before-the-raise-stops-its-views-readers.md). |
| Hide the passing mark in a record of version 5 | A leader of 0.4.0 would never remove it. |

**Test.** `RenewalTest.aFunctionIsAheadUntilItsUsersHaveSwitched` and `CatalogDeskTest.aChangeThatNoGatewayMayMissKeepsItsTurnAndIsRefusedWhileOneIsAway`, which need the new code. The owners have only the script.

**Cost**, until the raise. A statement that uses such a function waits for the fill, and gives `57P03` after 5 s. A swap takes one more change of the catalog, and holds up other DDL for 4.5 s if a gateway is away.
At first it held up the controller's own changes too, and so the readers of a view that was switching (`promise/refused-swaps-keep-another-view-unreadable-before-the-raise`, found by a model testing the fix). Those now pass it.

**Left.** A gateway that answers the roll call shows the old view until it has heard of the swap too, or that view takes a step. It is an instant, unless the gateway is cut off just then.

**Open.** A model testing these fixes found two gaps, and no fix has been tried. A repeatable block's moment can be from before the switch, though the wait goes by the latest catalog (`wrong/repeatable-block-mixes-a-functions-meanings-before-the-raise`).
And owners are compared only at the swap, and grants never (`security/dependents-go-by-the-copys-rights-after-a-swap-before-the-raise`).
