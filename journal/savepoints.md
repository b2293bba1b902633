# Savepoints that stay serializable

psycopg's nested transactions and JDBC's `autosave` send `SAVEPOINT`, so refusing it broke ordinary programs. A source
validates a transaction by running its statements again and comparing digests of their answers, and a short transaction has
no state on the primary at all. So there was nothing there to roll back.

| option | verdict |
| --- | --- |
| Cut the writer's history back to the savepoint | Ten lines, and wrong. A client that inserts, is told of a duplicate key, rolls back and carries on has learnt that the row exists. If another transaction then deletes it, both commit, in an order that never was. |
| Keep a stack of overlays in the primary's workspace | Every `SAVEPOINT` would be a round trip and force a kept workspace, and a replay after a failover would still need to know of it. |
| Keep the undone statements in the history, marked | Chosen. `SAVEPOINT` and `RELEASE` cost nothing. A marked stretch runs on a fork of the overlay, a failed statement must fail again with the same SQLSTATE, and what the stretch read stays watched. |

None of these was timed. The price of the choice is that each `ROLLBACK TO` runs the whole transaction again, so a loop of
*n* rollbacks costs *n*² statements, and that a transaction which has given up its history can't be rolled back in part.

The first draft watched too little. An insert doesn't note its key as read, because the overlay stands for it, and after the
rollback the overlay no longer does. `TransactionsTest` has that race, and the same for a `DELETE` of every row.
