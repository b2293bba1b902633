# A read failed while a PostgreSQL source was behind

Script: `promise/read-fails-while-a-source-is-behind`.

**How it showed.** With a standby that replays 2 s late, or after one `INSERT` of 3 million rows, every read at a moment gave `40001` after 5 s: the source "did not answer", though every server did.

**Cause.** A request for a moment waits a second at most for a source's verdict, and then gets a moment without it. The gateway asked for a newer one, whose verdict was as late.

**Failed attempt.** The gateway went on asking while the source was `streaming`. After the big `INSERT` all reads answered. Under steady lag none did, which turned an error into a hang.

**Fix.** The gateway keeps the tick of the moment that lacked the source, and asks for the furthest logged moment of the read's own sources until that is no older. It was taken after the read began, so it has every earlier commit.
The controller keeps nothing for the request, and says whether a source is merely behind. If none is, the read fails as before.

An earlier guess was that a transaction's moment must be behind no other, on any source. That matters only for progress: a view is read at exactly the moment's frontier, or gives `40001`.

**Test.** `PostgresLagTest`.

**Cost.** Views over other sources may have passed a late moment, and keep no version at it. A read that joins one to a lagging source then gets `40001` after five tries. So does a transaction that first read only other sources, at once.
