# A write behind PgBouncer landed late

Script: `lost/write-behind-pgbouncer-lands-late`. Found by a model testing the journal's suspicions.

**How it showed.** A client sent an `UPDATE` and 20 MB behind it through PgBouncer to a paused gateway, and closed. The update overwrote one that was made 3 s later.

**Cause.** The gateway [probes a client](pipelined-write-lands-after-its-client-has-gone.md) whose close may be hidden behind its input, and took the proxy's acknowledgement for the client's. A proxy needs one probe to draw the client's reset,
a second to notice that, and a third to pass it on.

**Fix.** After a gap in the probes, a commit waits 1 ms for each kilobyte behind it, up to 500 ms, and goes on probing. If the proxy has little, its close arrives meanwhile. If it has much, the backlog grows faster than the wait, and the probes do their work.

**Rejected.** Always waiting 500 ms, which every batch of a driver would pay. Reading all the input first: a closed client leaves at most what the buffers on its way hold, but that is tens of megabytes for each connection.

**Test.** `PresenceTest.norDoesOneThatHasGoneFromBehindAProxy`.

**Cost.** The first commit of a pipeline waits that long, and so does one that follows a statement of over 150 ms. Not timed.

## A proxy that never closes

That leaves a proxy which keeps the connection and says nothing, as a pooler does that doesn't watch its client while it waits for an answer. No probe can tell it from a patient client.

| option | verdict |
| --- | --- |
| Refuse every commit that is over 2 s old | No long statement could commit. |
| Refuse those that waited 2 s for a leader | Writes would no longer outlast an outage of their source, in which nobody can have overtaken them. |
| Refuse those whose rows have changed since | The fewest refusals, but the promise is of order among all writes, and DDL has no rows. |
| **Refuse those that waited 2 s while their gateway was paused or cut off and the leader took other commits** | Built. The leader's readings say when it last did. |

The first version missed a session that outlasts the silence, since the first readings after it are the old ones that were held up. It now waits 200 ms for newer ones. It also missed a cut-off gateway's first DDL, whose writer was made only after the cut had healed.

**Test.** `MuteProxySimulationTest`.

**Cost.** After such a fault a client that did wait gets `57P03` too, with or without a proxy, where its write used to go through. It needs cluster version 6. A write that is slow by itself, or is held up on its way to the gateway, can still land late behind such a proxy:
it looks the same as one whose client is there.

## The refusal went too far

A model reviewing that fix asked what it does to ordinary writes, and found three kinds that it refused with no need. CI showed a fourth. None was released.

| refused | cause | now |
| --- | --- | --- |
| Every later commit of a pipeline that never ran dry, and a long `COPY` | Commits were dated by the first message since the connection's queue was last empty | By the latest input that can't have been stored on its way (`LastSeen`) |
| Writes after a stall of the whole machine, which nobody had overtaken | The leader dated its last commit by its next reading, after the stall | It is dated when it happens, and the leader's own stall counts as an outage |
| A long transaction, for a short pause at any time in it | A silence was never forgotten | It counts for as long again as it lasted (`Silences`) |
| Writes on a loop whose turn took 2 s on a starved machine. That is the likely cause of a `57P03` in `PausedGatewayTest`, whose message was not kept | Any silence counted | Only one in which the loop listened, or no loop of the gateway ran (`Liveliness`) |

Nothing is refused or delayed unless a writer has heard nothing for 1.75 s. From 1.81 s on, 0.4.0 already gave `57P03` for the commits that it had sent.

**Tests.** `LastSeenTest`, `SilencesTest`, and the last three of `MuteProxySimulationTest`.

## After a failover

A model testing the fix found that a new primary told a returning writer of none of its predecessor's commits (`lost/write-behind-a-proxy-lands-late-after-a-failover`).
A member now takes any leader to have committed for as long as its pulses came. Dating the commits that it applies was rejected: it applies the last ones only once it has won, and all of them again after a restart.

**Test.** `MuteProxySimulationTest.norDoesAWriteWhoseSourceHasLostAVoterSince`. **Cost.** After a cut and a failover, a write is refused though perhaps nothing overtook it.

## After an outage

Script: `lost/writes-that-waited-for-their-source-land-in-any-order`. Found by the developer, by reading.

**Cause.** Each writer judged by its last reading whether it had been overtaken. Two that came back together both saw no commit, and the first second after an election didn't count at all.

**Fix.** The leader judges, as it gives a commit its place (`CommitOrder`). A commit that was held up carries its age. The readings' extra field and both exceptions for outages are gone.
To hold young commits back after an outage, so that old ones go first, was rejected: the leader can't know who is yet to come, and every recovery would take longer.

**Test.** `MuteProxySimulationTest.writesThatWaitedOutAnOutageDoNotLandInTheWrongOrder`.

**Cost.** After an outage of a busy source, many writes that waited over 1.75 s get `57P03`, where they went through.

A model testing that fix paused the later write's gateway too (`lost/write-behind-a-proxy-lands-late-after-two-gateways-were-paused`). I had dated both commits by when their clients were last seen, which is only the earliest that they can have been sent.
The one that goes ahead now counts from the latest: when its input arrived, which the kernel knows even for a paused process. **Test.** `norDoesOneWhoseSuccessorWasHeldUpToo`.

Another model paused a follower too, which then won an election (`lost/write-behind-a-proxy-lands-late-under-a-leader-that-was-paused`). The pulses of its first second awake had not counted.
A new leader now also goes by when it last stored an earlier term's entry. **Test.** `norDoesOneWhoseNewLeaderWasPausedToo`.

## After a restart of the source

Script: `lost/write-behind-a-proxy-lands-late-after-its-source-restarted`. Found by the developer, by reading.

**Cause.** A voter that had restarted didn't know when the commits in its log were made.

**Fix.** It dates them by when its log's files were last written. To take them all for recent would refuse every write that waits out a restart, and a time in each entry would change every log's format.

**Test.** `MuteProxySimulationTest.norDoesOneWhoseSourceHasRestartedSince`.

**Left.** This one case trusts the wall clock, since no other outlasts a process. It fails if that jumps forward during the restart, or if a loss of power takes a file's last time with it.

## A write that is slow by itself

Script: `lost/slow-write-behind-a-proxy-lands-late`. Found by the developer, by reading.

**Cause.** A proxy that doesn't watch a waiting client still notices its close when it fails to pass a message on. The gateway sent none unless input waited behind the commit.

**Fix.** It also probes a client that has sent nothing for a second, before its commit and during it.

**Tests.** `PresenceTest.norDoesOneWhoseTransactionWasSlow` and `aSlowCommitIsCancelledWithinTwoSecondsOfItsClientsLastInput`.

**Cost.** A write whose query ran for over a second takes about 250 ms more. That was too little for [a client that is over 150 ms from its proxy](pipelined-write-lands-after-its-client-has-gone.md#a-client-that-is-far-from-its-proxy).

## What no fix can reach

Open: `assumed/slow-write-behind-a-proxy-that-never-closes-lands-late`.

Take a proxy that accepts every message and never closes. Through it comes `SELECT pg_sleep(6); UPDATE t SET v = 'old'`, and 3 s later another connection sets `v = 'new'`.
If the first client has gone, its write must come first or never (P28). If it is waiting, its write must commit (P81). The cluster gets the same bytes at the same times in both cases, and the protocol has no message
that a waiting client must answer. So it could keep both promises only by putting the slow write first, and making every later one wait. But let the sleep be `pg_advisory_lock(1)`, which the second client holds until it has written. Then no order keeps both.

The same goes for a write that the proxy itself holds up: it looks like one that was just sent.
