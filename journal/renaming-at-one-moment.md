# A name passes to another view at one moment

**Problem.** Teams build a new version of a view under another name, and swap the names. Shards and tombstones went by name, and a subscriber resumes by a name and a frontier.
Both views publish the same frontiers, so after a plain swap it would add one view's changes to the other's rows.

| Option | Why not |
| --- | --- |
| Move the rows to the new name's shard | That is a refill or a copy, and a swap would need both at once. |
| Wait until every gateway has heard | A gateway that is cut off never does, and a right answer must not depend on a timeout. |
| Close the old view in its store, as a replacement does | It lives on under its new name. |
| Each moment names the catalog's latest version | A gateway without the controller would stop showing views at any DDL at all. |

**Chosen.** Stores keep the first name for good. Each moment names the last version in which a name *came to stand for other rows*, and a gateway waits for that catalog before it shows the moment.
The view that takes the name refuses frontiers up to the heads at that point of the log.

Marking every new view so would refuse the first frontier of each on a quiet source, which is what a new user tries first. So the catalog remembers which names have been left.
A list would grow for ever under a tool that makes temporary names. Forgetting the oldest would have to treat all names as left. One bit for each name, out of 2^19, is at most 64 kB of bits, and a collision costs one needless `72000`.

**A miss on the way.** The first version gave stores the present name. The scripted simulation passed. On a real cluster the renamed view stood still.

**Cost.** After a swap, a gateway that is cut off from the controller shows no view until it is back. It can't know which names were meant.

**Tests.** `RenamingSimulationTest`, and `SessionsSimulationTest.aNamePassesToAnotherViewAtOneMoment` under random faults.

## Statements without a moment

A read at a built-in source's primary, and any write, has no moment. So a gateway that was cut off went on using a plain view's or a function's old text, on rows that were written after the swap.
A lease on names would make the answer depend on clocks, and a fence at every source would make a rename wait for each. Such a statement now asks the controller for the catalog's version: a read after
its rows have come, and a write before it is sent. That costs one round trip, and only if it uses a plain view or a function.
