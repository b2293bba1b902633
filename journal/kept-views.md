# A cascade drops names, and only rows are kept

[Open trades](open-trades.md) let a `CASCADE` *spare* the dependents of a view that had been swapped for an identical one, so that a run of dbt filled nothing again.
A spared view was there for readers and gone for `CREATE`. That double meaning caused six bugs, and three rounds of guards did not end them. The last was
`lost/if-not-exists-replaces-a-view-that-a-cascade-spared`: people went on reading a spared view, and a start-up script's `IF NOT EXISTS` then changed its query, took its grants and dropped the views over it.

The rule now: **what DDL does to names is what PostgreSQL does. Reusing rows is an optimization that no statement can see.**

| Option | Why not |
| --- | --- |
| End the mark at the first read | A read would change the catalog, and one dashboard would make dbt keep a changed model's old query. |
| Drop for real, and keep nothing | Every run of dbt would fill its whole project again, and end all subscriptions. |
| Move the dropped views to a hidden schema | Stores and workers need no change. But each listing, export, backup and refusal for a dependent would need an exception, and a missed one is a wrong answer. |
| Delete trades too, and adopt only by equal plans | Subscribers of the swapped name itself would get `72000`, and dependents of a materialized twin would read other rows, and so be filled again. |
| **Keep them as entries without a name** | Chosen. SQL can't find them, so no statement needs an exception. A missed case costs a fill. |

`KeptViews` is like the list of retired definitions: `runningViews` has them, and nothing else does. Adoption is an ordinary `CreateView` or `DefineInlined` with the kept ids, behind the premise that they are still kept.
Plain views are kept too, though they have no rows, since the plans and subscribers over them go by their ids and editions. One test at the end of each batch forgets whatever can't be adopted any more.
`Sparing`, `SparedView` and `FinalTrades` are gone.

## What adoption must not bring back

- **Rows in the gap.** A dropped view has no grants, so nobody could revoke a subscriber's right. So subscribers are suspended, as slow readers are, and are checked against the new view's grants.
- **Old grants.** A first guess was that the drop removes them. It doesn't: a role loses its grants on a dropped id only when its privileges next change, which was harmless while no id came back. Adoption strips them.
- **Stale rows.** A new view holds every earlier commit, but kept rows may lag. The adopting transaction waits for them before it commits, as `REFRESH` does.
- **Sinks.** One that wrote on without a name could not be stopped, and one that came back would undo a `DROP`. They are dropped, and a post-hook makes them again.

## Cost

Between the cascade and a model's turn, reads of it give `42P01`, as in PostgreSQL. A view that is never made again is computed for five more minutes, and its subscribers hear of the drop that late, apart from notices.
Before cluster version 7 nothing is kept.

## Tests

`MigrationsSimulationTest` sends generated DDL to both systems, with restarts and expiry in between. Its predecessor compared only the views that PostgreSQL had, and added `CASCADE` where a spared view was in the way. This one compares all names,
and excuses no error. `KeptViewsSimulationTest` covers subscribers, and `ModelBuildsSimulationTest` is unchanged. The probe `dbt-runs` replays dbt's statements on a real cluster, starting with a view that 0.4.1 spared. dbt itself was not run: conda-forge has no `dbt-postgres`.

## The marks of 0.4.0

Under 0.4.0's rules a swap passed dependents to the new view for good, and marked them with the old one. A second swap overwrote the mark, so after `wrong/second-swap-of-the-last-release-hides-the-first` nothing said which view a dependent was made on.
With the second old view still there, the dependent even went by that one's rights alone, and escaped a `REVOKE` on the first.

| Option | Why not |
| --- | --- |
| Turn each mark into an open trade | It must guess where the mark's view is gone. With a wrong guess, a `CASCADE` of an unrelated view drops the dependent. |
| Fail each such dependent until it is stated again | An upgrade would stop views whose rows are right. |
| Doubt every dependent of a view that has a lookalike | It meets clusters that never swapped anything. |
| **Doubt only marked dependents, and list their candidates once** | Chosen. Later twins, such as dbt's, are then no candidates. |

Taking every lookalike for a candidate denied a dependent needlessly, when two identical models had each been swapped once. So a view that the marks pair with a third is none.
The controller converts the marks at version 7, and a restore does likewise. Until then the marks whose views remain are read in place.

**Left.** 0.4.0 marked no sink, and took the mark from a dependent that was itself swapped. Those go on following the view that they read.
