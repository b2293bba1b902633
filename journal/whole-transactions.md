# A replacement beside other changes

A transaction that replaced a view and did anything else had two commit points. The catalog's entry committed the rest, and the switch came after the fill,
or never. A cancel, a limit, another session's cancel, a `CASCADE`, upstream DDL and a restore each left half of it. Three places guessed whether a
transaction "did more", and all overlooked rows.

## Options

| option | verdict |
| --- | --- |
| Refuse the mix | Every migration tool records itself beside its DDL. Not built. |
| Flag the request so that it can't be given up, and let the old definition serve until it is filled | The first plan. No half stays for good, but for the whole fill a reader sees the migration's row and the old view. It also needed a rule for each way of giving up: a shared switch, a cascade, and upstream DDL, which would have waited for a fill that waited for it. Dropped before it was written. |
| Close the switch in the commit's own entry | Atomic, and nothing new: closing switches already can't be given up, and a restore already makes them. But readers wait for the fill, and a definition past a limit takes over. |
| Keep the whole transaction pending in the catalog until the switch | Drafts would have to read tables and views that nobody else may see, and held rows would block their tables for the fill. Not built. |
| **Close in the commit's entry, and fill the same definitions before it** | Built. The fill ahead decides nothing: if it is skipped, lost or overtaken, the commit is as atomic, and readers wait. |

The controller's leader decides, from the list of changes alone (`CatalogChange.onlyReplace`), since held rows show there as a `PassFence`. That needs no new
stored form, so it holds at cluster version 5 too. Filling ahead needs version 6. `Drafts.derive` already kept a draft whose plan was unchanged, so the commit takes
the filled ones over with no code of its own.

A draft is not filled ahead if it reads a column that its transaction adds. It would compute, but a rival could commit a column of another type at that place.

## Cost

- A definition that reads a table, column or view of its own transaction makes readers and subscribers wait for its fill. Before, the old one served. Past a limit it fails, where the old one stayed.
- Such a transaction is open during the fill, so what it read has longer to change. If its gateway dies then, it is aborted. A replacement that stands alone still goes on.
- One more change of the catalog for each such transaction. Nothing was timed.

## What a tester broke

A model that had not written this found four faults in the first version, all by pausing the view stores between the commit and the switch.

- I had held the rows back until the switch, so that nobody would see them beside the old view. A later write then overtook a migration that had got `40003`. They land at once again, the stores are told first, and a plain read of the old definition waits.
- The catalogs and the export listed the old definition beside the new column. They now show a committed switch as made.
- At cluster version 5 nothing marks a switch as committed, so there every closing one counts.
- Filling ahead waited for a dependent that the transaction drops, whose source was away. Such a transaction now skips the fill ahead.

## What is left

A gateway that has not yet heard of the commit may read the old definition from a store that hasn't either, as from a view that lags.
