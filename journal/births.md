# Where a right to a plain view begins

**Problem.** A plain view is a query, and a subscriber may name any frontier that is still kept. So a new reader could have the query run on rows from before the view or the grant existed, and [see what it hides](bugs/plain-view-shows-rows-from-before-its-grant.md).
Lagging views did the same with no trick.

**Chosen.** The catalog notes the heads of the log of moments whenever a role gains a plain view, directly or through a group, and whenever one is replaced. `Births.least` gives the earliest of a role's ways to the view.
Queries, requests and subscriptions wait for it, and `AFTER` refuses anything before it. The gateway takes a moment just before such a commit, since the heads would otherwise lack what was committed some milliseconds earlier, as in any script.

That was not enough for a migration that fills the table of exceptions and grants the view in one transaction, since its rows land after its catalog has committed. Such a birth awaits them. Its gateway lands them, takes a moment, and commits the place.
A reader who meets a birth that is still due does the same, so a gateway's death leaves nothing open or stuck. Committing a second, later place would have been shorter, but left the time between the two commits.

A model that tried to break the first version found two more gaps. A followed source that lags is in no fresh moment, so its head was old. Such a birth now awaits a late moment in the same way. And I had left time out, thinking that nobody hides a row by it, but offers run out.

**Left.** A role whose right passes from one group to another gets [a needless `72000`](../testing/bugs/promise/role-that-changes-groups-cannot-resume.py).

| Option | Why not |
| --- | --- |
| A birth for the view alone | The view may be old, its table of exceptions newly filled, and the grant newer still. A grant is never older than its view, so the view needs none of its own. |
| Treating a new view as a name that has passed on | Its readers would wait until every gateway has heard, and a gateway that is down would hold up each new view. That mark also goes by the latest moment of the view's own sources, which may lack the last commit. |
| One entry for each grant | A thousand tenants with twenty views each would add 20,000 entries, which each change of the catalog sorts. A role has one entry, with one frontier for each commit. |
| The same for every role | An owner who makes a view over a stalled one would wait for nothing. A role that may read all the inputs is exempt. |
| The same for materialized views and tables | Whoever may read those may read their recent changes. They hide nothing. |

These were judged by reading, and only the chosen one was built.

**Cost.** A stored record, so cluster version 8. One more moment for such a `GRANT`, and one more commit of the catalog if it comes with rows. A role that gets a plain view while the views beneath stand still waits for them, where others get old rows and a notice.
