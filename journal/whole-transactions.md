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

## What is left

Between the commit and the stores' hearing of it, a plain read of one view may still show the old definition, as a view that lags does. Held rows land only after the switch, unless a
moment, a backup or a request that has waited for 2 s asks for them.
