# Serializable through views

Two `SERIALIZABLE` transactions each counted the doctors on call in a view, took one off, and both committed. With default settings, one client alone sold 102 of 100 seats, since its view lacked
its own last commit. A commit checked only what was read of the written source's tables. The manual said so, but the level's name promises more.

## The rule

A writer takes its place in the serial order at its position. Whatever it has read must hold there. One that only reads takes its place at its moment, which is a real one.

| option for a view | verdict |
| --- | --- |
| Ask the primary for its summary just before the commit | Rejected by reasoning. Two transactions can both pass the question before either commits. |
| Have the primary digest the view's tables, and ask for the summary after that | Not built. It needs no new message, but a short transaction runs its steps again with each request, so each would scan the tables. |
| Compute the view from its tables at the primary | Not built. It is exact, and conflicts least. But it costs what the view was made to save, and a block doesn't say at its first read whether it will write. |
| Wait at the commit for the view to reach the head, and compare its rows | Not built. It spares changes that leave the answer alone, but every writer of those tables must stand still for a refresh. |
| **A step that says "this table has not changed since position p"** | Built. It takes one array lookup. As a step it is checked again after a failover, a rollback to a savepoint or a spoiled workspace, and it makes others wait while a big commit runs, all with no new code. |

The step is sent before the first write, and not with the commit. A doomed transaction learns early, and a transaction with DDL fences those tables as it does any that it has read. It costs one round trip.

Another source is refused with `0A000`. To be right, its rows would have to stay still from a check there until the commit here. That takes locks which outlive a failover, or a commit in two logs.
A PostgreSQL source can't write back, and still won't do: a reader could see its later commit without the writer that must come before it.

A model that tried 50 forms of skew found two that still committed: a subscription's cursor, and `freshet.changes`. Both follow a log as far as it has come, and have no moment to check from. They are refused too.

## False conflicts

The primary kept each table's last change in the same 32,768 slots as the keys. A few ten thousand changed rows of any other table therefore made a quiet table look changed, and so did any big commit or new index.
That had only cost a longer wait for an answer. Tables now have slots of their own. `changesOfOtherTablesAreNoConflict` covers it.

A statement that stands alone must never conflict, and a view of a busy table is never current. So under `SERIALIZABLE` such a write takes a moment, and from its third try holds the tables still first, as query strings did for their rows.

## The session's own commits

The first design made `freshet.last_commit` an implicit `freshet.min_frontier`. That has one source only, and every block after any write would wait for a refresh, or for as long as an unrelated view is stalled.
The session keeps its last position for each table instead. A lone `SELECT` doesn't wait, since it decides no write and dashboards must answer while views are behind.

## Tests

`Registrars` generates transactions at every level, over seven routes to a table and in seven forms, under faults. Each stores the ids that it saw. The judge builds the graph of who must come before whom from those rows alone, and looks for a cycle.
