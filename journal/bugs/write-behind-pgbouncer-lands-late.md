# A write behind PgBouncer landed late

Script: `lost/write-behind-pgbouncer-lands-late`. Found by a model testing the journal's suspicions.

**How it showed.** A client sent an `UPDATE` and 20 MB behind it through PgBouncer to a paused gateway, and closed. The update overwrote one that was made 3 s later.

**Cause.** The gateway [probes a client](pipelined-write-lands-after-its-client-has-gone.md) whose close may be hidden behind its input, and took the proxy's acknowledgement for the client's. A proxy needs one probe to draw the client's reset,
a second to notice that, and a third to pass it on.

**Fix.** After a gap in the probes, a commit waits 1 ms for each kilobyte behind it, up to 500 ms, and goes on probing. If the proxy has little, its close arrives meanwhile. If it has much, the backlog grows faster than the wait, and the probes do their work.

**Rejected.** Always waiting 500 ms, which every batch of a driver would pay. Reading all the input first: a closed client leaves at most what the buffers on its way hold, but that is tens of megabytes for each connection.

**Test.** `PresenceTest.norDoesOneThatHasGoneFromBehindAProxy`.

**Cost.** The first commit of a pipeline waits that long, and so does one that follows a statement of over 150 ms. Not timed.
