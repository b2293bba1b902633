# A read fails while a PostgreSQL source is behind (open)

Script: `promise/read-fails-while-a-source-is-behind`. Found by a tester who had not written the code.

**How it shows.** With a standby that replays 2 s late, or after one `INSERT` of 3 million rows, every read at a moment gives `40001` after 5 s: the source "did not answer", though every server does.

**Cause.** A request for a moment waits a second at most for a source's verdict, and then gets a moment without it. The gateway asks for a newer one, whose verdict is as late.

**Tried.** The gateway went on asking while the source was `streaming`, as it does [during a copy](bug-read-fails-while-another-table-is-copied.md). After the big `INSERT` all three reads answered, the first in 14 s.
Under steady lag none did: each ran into a timeout of 15 s. That turns an error into a hang, so it was not kept.

**Not tried.** The request could name its sources, and the controller keep it until their verdict comes. But a transaction's moment must be behind no other, so that no view has passed it, and a late one is behind
those of every other source. `BEGIN READ ONLY` also doesn't know its sources when it takes its moment.
