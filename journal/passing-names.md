# A name passes once nobody can show its old meaning

A gateway reads a view by its own copy of the catalog, and [the view's shard tells it](bugs/gateway-shows-a-lagging-view-after-its-name-has-passed.md) if that is out of date.
[Both can have missed a swap](bugs/name-shows-its-old-view-until-the-shard-has-heard.md). They can't tell a cut from an outage of the controller, through which they must serve. So it is the new meaning that has to wait.

| Option | Why not |
| --- | --- |
| Answer the swap only once the shards have heard | Readers see the new view before the answer. |
| Show the new view once its own shard has heard | The old one may be on another. |
| A lease on the catalog | It rests on clocks, and views would be unreadable without the controller. |
| Close the old name at its shard before the commit | The fence must be logged, and undone if the commit fails. And there is no one shard: a plain view or function can be read beside any view. |
| Send the gateways the new catalog only once all shards have it | One absent shard would hold up all later DDL, and every read of a later moment. |
| Mark the name, until all shards have heard | One absent shard would stop every swap, and every replacement of a function. |
| **Mark the name, until all shards or all gateways have heard** | Chosen. Only this one was built. |

The commit sets `Property.Passing` on each object that takes a used name or gets a new inlined query. Reads wait while one of their names has it. The leader removes it by a second change of the catalog, and answers the statement after that.
The mark is in the log, so a new leader carries on, and a name that has passed never waits again.

**Cost.** One more change of the catalog for each such statement, for which the name's readers wait. It was not timed. While a gateway and a whole shard are both out of the controller's reach, the statement gives `40003` after 5 s, and reads of that name `57P03`.
So do reads on a gateway that loses the controller between the two changes.

A gateway that had heard may restart with an older saved catalog, so it [reads no view](bugs/restarted-gateway-shows-the-old-view-of-a-swap.md) until it has reached the controller.
