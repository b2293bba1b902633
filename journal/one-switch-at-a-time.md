# One switch at a time

**Problem.** Two transactions' replacements shared a switch if one view read the other, or a third read both. So a switch could have several owners, each of which might
time out, commit first or see the other's query. About 30 bug pages are about replacements, and each fix had added a case: three kinds of `40001` (`BYSTANDER`, `OUTRUN`, `ENTANGLED`),
a preview that promoted only some requests, a flag for previews that could not, and two waits against transactions that overtook each other for ever.
A lone statement could still get `40001`, against P19.

**Decision.** A transaction's pending requests lock their views and all that read those. Another transaction that needs one of them waits, and its statement is bound again.

## Options

| Option | Verdict |
| --- | --- |
| A lock entry in the catalog, taken by the first statement of a block | Not built. It needs a new record, so it would do nothing before the raise, and the old code would stay for a release. An idle block or a dead gateway would keep it. |
| Refuse a second owner in `Catalog.apply` | My first plan. A gateway lays each statement over the last one's result, so a block's own statements have different batch numbers and would lock each other out. It would also refuse every change to a catalog that 0.4.1 has left with a shared switch. |
| **The pending requests are the lock, and a function checks a whole transaction against the committed catalog** | Chosen. The leader and the gateway call the same one. Nothing new is stored or sent. |
| A second request for the same view waits too | It would leave no way to mend a definition that never fills, and 0.4.1 documents stating the old one as the way to give up. So naming a view still overtakes. |
| Renewals take the lock too | A raise replaces each view by a request of its own, and those must share switches. A user who mends a view would also wait behind renewals that may never end. They take no lock. |

## Beside 0.4.1

The refusal is the very error that 0.4.1 gives for a switch that is closing, and its gateways already wait on that. So an old gateway takes turns under a new leader.
Under an old leader a new gateway waits by its own copy of the catalog. In a race both requests get in, and share a switch as before. A preparation that ends with any `40001` is simply made again,
which covers the old leader's `OUTRUN` without naming it.

## Traps

- **A circle of waits.** A migration prepares only the views that can be filled ahead, and its commit may need more. So it withdraws what it has prepared before it waits.
- **A commit must overtake its own preparation,** and the leader can't tell whose one is. So a commit overtakes any preparation of its views, and a preparation overtakes none.
- **Withdrawing after a refusal** would change the catalog's version, and wake the waiter at once, for the whole of the other's fill. Only what was logged is withdrawn.

## What it saved

The review guessed 450 lines. It deleted 343 and added 327, of which the lock is 145. What went is the cases: `OUTRUN`, `ENTANGLED`, `borrows`, `promoteOnly`, `isShared`, and the waits for rivals and followers.
Two things that the review wanted gone had to stay. `Followers` lets two blocks that replace different plain views of one report both commit, since a block has no lock until its commit.
And giving up one batch of a switch is still needed for renewals.

The cost is that a replacement waits for another's whole fill, and then fills, where the two used to fill together. Every statement of a block that has made such a replacement waits too.

## Tests

`Replacers` has five sessions replace the parts of one report under random faults and timeouts. Each checks the report against its last confirmed definition, no lone statement may conflict, and no catalog may have two requests.
`promise/replacements-take-turns-through-an-upgrade` does the same on real processes, beside 0.4.1. Eight cases of `ReplacementsSimulationTest` expected a shared switch or its `40001`, and now expect the wait and the right rows.
A second reader found two of my changes too lax: a script took any error for the wait, and no test was left of giving up one batch of a shared switch. Both are mended.

I had first put the wait only where a statement is planned. `PREPARE`, `LOCK` and parameters of enums read the catalog before that, and would have got `40001` for the whole fill. They wait too.
A request that arrives in the middle of a block's statement can still give it `40001`.
