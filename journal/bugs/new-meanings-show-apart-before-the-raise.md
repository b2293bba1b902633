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

## A block whose moment is from the fill

Script: `wrong/repeatable-block-mixes-a-functions-meanings-before-the-raise`. Found by a model testing these fixes.

**Cause.** The wait went by the latest catalog, though a block's moment can be from before the switch. By reading, it also ended at the raise, which a fill can outlast.

**Fix.** The block gets `40001` if the function was ahead at its moment. After the raise, a view still counts while it fills.

**Test.** `RenamingSimulationTest.aFunctionThatIsAheadOfItsViewIsNotReadBesideIt`.

Comparing owners at the swap [was not enough](dependents-go-by-the-copys-rights-after-a-swap-before-the-raise.md) either.

## A cut just after the roll call

Script: `wrong/gateway-cut-off-after-the-roll-call-misses-a-swap`. Found by reading the fix. **Open.**

A gateway that has answered the roll call shows the old view until it has heard of the swap too, or that view takes a step. None of these ways was built:

| Way | Why not |
| --- | --- |
| A gateway holds its readers from the roll call until it knows the outcome | Version 5's roll call can name no view, so all views would wait, for 4.5 s at each refused swap. |
| The swap gives `40003` unless all have heard of its commit | Other sessions see the new view by then. |
| The new name waits until all gateways have it | No message of version 5 tells a gateway that without a write to the catalog, and gateways of 0.4.0 would not wait. |
