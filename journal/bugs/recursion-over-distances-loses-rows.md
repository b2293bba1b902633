# A recursion over distances loses rows

Script: `wrong/recursion-over-distances-loses-rows`. A model testing SQL and the dataflow found it. 0.4.1 was right.

**How it showed.** A `WITH RECURSIVE` whose step joins by `<->`, `@>` or `<@` reached 1 of 6 depots, in a plain `SELECT` and in a view, with no error.

**Cause.** `Grids` pairs each point with the levels that the shapes have, and gets those from an aggregate. If the shapes or the distance come from the recursive side, that aggregate lies in the loop.
It gives its changes only when the step ends, which is after the last round. The binder refuses an aggregate in a recursive term, but nothing held the optimizer to that.

**Fix.** Each node knows which loops pass through it (`Loops`), and can't be made if it is an aggregate, a top-k, a window, a fused join or a threshold's bound there. So a later pass that tries fails the statement.
`Grids` takes the shapes only from a side outside the loop. `Distribution` kept a set of its own for the same fact, which went.

| option | why not |
| --- | --- |
| Flush the aggregate in each round | The levels have no round of their own. A row that a later round takes back could leave a level that rows of an earlier round have used, and the fixpoint's order of rounds would no longer hold. Not built. |
| Pair the points with every possible level | Each point would be stored some dozens of times. Not built. |
| Refuse in `Circuit`, where operators are wired | Only workers get there, so `CREATE` would succeed and the view never fill. |

**Cost.** A step whose distance or shape comes from the recursive side tests every pair, as in 0.4.1. With a constant distance, the grid takes its shapes from the table. Not timed.

**Stored rows.** A new build computes every view again and compares it with the store's, so the upgrade mends such a view.

**Test.** The views from `in_range` on in `views/recursion.txt`, which `ViewFilesTest` compares with PostgreSQL. Without the fix, `covering` failed in step 32.

**Also shown by** `wrong/upgrade-keeps-views-that-the-last-release-got-wrong`.
