# Replacements failed for their neighbours

Script: `promise/replacements-fail-for-their-neighbours`. Found by a model reading [earlier fixes](timeout-of-one-replacement-cancels-another.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A definition that passed a limit, or that a `CASCADE` reached, failed every request of its switch. A cancel could fail one that had just joined. | `AbandonDrafts` gave up a whole switch. Gateways got round that for a cancel, by their own copy of the catalog. | It gives up one transaction, and the others only if they can't do without it (`40001`). The leader now logs results, so the rule could change. The gateways' way round is deleted. |
| A function's `COMMIT` overtook its user's pending replacement, with `55000`. | Only the statement looked for one. | The catalog refuses the commit with `40001`. |
| A block's listings showed another session's pending query. | Its own replacement needed that query. | They give `40001`, as its reads of those views did. |

**Test.** In `ReplacementsSimulationTest`: `aDefinitionThatPassesALimitFailsAlone`, `aCascadeThatReachesOneRequestLeavesTheOthersOfItsSwitch`, `norDoesItsCommitOvertakeOneThatIsStillPending` and `aTransactionThatNeedsAPendingReplacementCannotUseIt`.

**Cost.** The drafts are derived once more when a request is given up. If a dependent's new definition passes a limit only over another transaction's new input, it is still the dependent that fails.
Under a leader of 0.4.0, a cancel gives the rest of its switch `40001`.
