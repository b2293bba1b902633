# Swaps for an identical view, without guessing

0.4.0 let two identical views trade places at the renaming, and marked the old one's dependents as dropped-in-PostgreSQL for good. Both steps guessed that
dbt was at work. Four scripts showed what the guess costs anybody else ([lost views](bugs/create-if-not-exists-drops-views.md), [wrong inputs](bugs/dependent-passes-to-the-new-view.md)).

The invariant now: Freshet drops only what PostgreSQL would already have dropped, and a dependent reads the view that it was made on.

| Option | Why not |
| --- | --- |
| Delete the trade | Every `dbt run` would refill its project, and an identical swap would end subscriptions, against a promise. |
| Honour `IF NOT EXISTS` before the mark | dbt sends it for a changed model, which would silently keep its old query. |
| Decide at the commit | dbt drops the old view after its commit. |
| Swap for real, and trade at the `CASCADE` | Subscribers would have got `72000` by then. |
| Trade, and point the dependents at the view that is put aside | A materialized dependent would be filled again, twice for each run of dbt. |
| Clear a mark at any change of the view, in `CatalogEdit` | `GRANT ... ON ALL TABLES` is a common hook of dbt. It would adopt every model that the run has yet to rebuild. |
| **Keep the trade open until DDL tells** | Chosen. |

While the two views have the same rows, only DDL, the catalogs and rights can tell them apart. So a trade is recorded (`Property.Traded`), and the binder asks `Trades` about each statement.
The twin's `CASCADE` confirms it, and only then marks the dependents. Anything that replaces, drops or builds on either view gets a preliminary statement that trades back, and is bound again.
Catalogs, exports, restores and owners' rights go by the catalog as if traded back. A mark ends when a statement *names* the view, which is just where PostgreSQL would have said that it doesn't exist. A view gives way only if all that depends on it is marked too.

The trade is one step, worked out at the commit. Before, the gateway listed the grants to pass when it bound the renaming, so a `REVOKE` that committed in between was undone. That was found by reading.
With that and a premise that the twin has no dependents, a twin from an earlier transaction can trade too, which removes a known issue.

**What the generated test found.** `SwapsSimulationTest` runs random DDL beside PostgreSQL. Two of its first 12 seeds failed: a spared view that is stated again builds on its input,
though its statement has no change that shows it, so no trade back came first.

**Cost.** Trading back ends the name's subscriptions, later than the swap. A repointed dependent does that too, though it could in principle be told apart. From version 6 on, marks of 0.4.0 count for nothing.
Until the cluster is at version 6, a trade is final, [as in 0.4.0](bugs/swaps-and-subscribers-before-the-raise.md). dbt itself was not run, since its PostgreSQL adapter is in no registry at hand. The tests' statements were checked against its macros.

## After six more bugs

A model testing this found six bugs: in [marks](bugs/spared-views-lose-their-marks.md), [rights](bugs/identical-swap-lends-the-new-owners-rights.md), [later statements](bugs/statements-after-an-identical-swap.md) and [the upgrade](bugs/swaps-and-subscribers-before-the-raise.md). Two other designs were weighed, and not built.

| Option | Why not |
| --- | --- |
| Swap for real, let readers of the name go on with the old view while it is alike, and trade at the `CASCADE` | DDL and rights would be right by construction. But readers would wait for the twin's fill, and those who subscribed after the swap would be ended by the trade. |
| Swap for real, and trade only the stored rows | Dependents' plans name those rows, so they would be filled again. |

So the design stayed, and lost its guesses. Statements say that they build, rights are worked out in the catalog as stated, and marks are apart from trades.

Sparing has since been replaced: [a cascade drops names](kept-views.md).
