# A table's sink keeps the keys that it wrote

**Problem.** [A survey](sink-surveys.md) judged a table as a whole, and a load then deleted every row that the view lacked. Wherever a sink's rows and a user's lay together, the user's were lost.
[Three scripts](bugs/load-deletes-rows-that-no-sink-wrote.md) showed that. A load must tell a row that has left the view from one that never was in it.

The options were weighed on paper.

| Option | Verdict |
| --- | --- |
| Delete only if the digest of all keys matches | One row that somebody deletes would stop the sink of a busy view for good. |
| Go by each row's age | A row that is added just before a sink's transaction is old at once, and so is an attached partition. |
| Load the view as it was at the table's frontier | Exact, but only while the history lasts, and not for a new sink. Kept for tables of 0.4.0. |
| Move strange rows to another table | A foreign key would still cascade, and the rows are gone from where their user reads them. |
| Leave them, and write on as usual | The progress would name a frontier that the table doesn't show. |
| Leave them, and write nothing | The first draft. One strange row then kept a missing one from being repaired, which the manual promises. A load now commits beside them, with no frontier. |
| Mark rows in a column | It changes the user's table. |
| **A table of the keys' hashes, written with the rows** | Exact at any later time, for any sink, and after a dump. The `DELETE` itself asks it, so there is no race. |

It is logged, since a crash would empty an unlogged one just when it is needed. Each target has its own, so that a first load builds the index last.
If it is lost, the digest may vouch for all keys.

## Tables of 0.4.0

Since 0.5.0 they [must be adopted](sink-guard.md#whose-rows).

They have neither keys nor digest. If the view's history reaches the table's frontier, as in an upgrade, a load of that version gives both, and commits them even if it then refuses.
A new sink does the same, if the table has every row that its view had then. Without history, the first design presumed the keys from the rows' ages, which [deleted a user's row](bugs/sink-presumes-that-a-users-row-is-its-own.md).

A holder of 0.4.0 that finds a null frontier or a staged load deletes every strange row. So until the cluster's version is raised, the progress shows neither, and going back loses nothing.

## Cost

- A row that somebody adds now keeps the sink from being current until it is deleted, or the view gets its key. At first the sink loaded again and again meanwhile, [which was a bug](bugs/users-row-turns-every-change-into-a-load.md).
- So a table is equal to its view only under the view's keys, where 0.4.0's repair deleted every strange row.
- Each insert and delete also changes one indexed row of 8 bytes. A first load builds a second index, and a repair makes three more joins.

## P189 and P192

Both keep their words. P192 is of a row that a change meets, which so has one of the view's keys. `PostgresSinkTest.repairsATableThatWasChangedUnderIt` requires its repair, also beside another's row.

P189 can't hold together with P120 once a user adds a row under another key: the table equals the view only if the sink deletes that row, and P120 has it refuse a table with such data. 0.4.0 kept neither.
It left the row under a frontier until some repair deleted it. Now the refusal comes first, as for a repeated key under P117: the table has no frontier, so whenever it has one, it equals the view.
The exception is [the time until an edit is found](bugs/sink-misses-rows-that-others-change.md), which is listed as open.
