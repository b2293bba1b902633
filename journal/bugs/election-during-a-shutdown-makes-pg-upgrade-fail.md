# An election during a shutdown made `pg_upgrade` fail

**How it showed.** `PostgresSlotsTest` failed on a busy machine with 100,003 changes unconfirmed. It was then moved to a cluster that can hold no election, and its one case
with a quorum skipped the assertion after one. [That was judged unfixable](../postgres-unfixable.md#an-election-during-a-servers-shutdown).

**Cause.** A server that is shutting down waits for the stream that it has, and starts no other. A deposed leader closed that stream.

**The wrong guess.** "No client can promise this" holds for a leader that dies. One that loses an election still has the stream, and lacks only the right to log it.

| Option | |
| --- | --- |
| Confirm without logging | Tried earlier. Every such restart costs a new snapshot. |
| Keep the tail on the deposed node's disk | Not built. A second store of changes, which the next leader must find, and which one lost disk takes away. |
| Send the commands through the new leader | Not built. It needs a new conversation, and two feeders on one log. |
| Keep the feeder, and ask for the lead back | Chosen. Handing over existed for sick leaders, so it takes one new message. |

**Why it is safe.** A feeder that waits for the lead is a leader that has not yet heard of its deposition, which was always possible. It keeps its unapplied commands. Those that the next
leader commits are recognised by their bytes, and the rest are proposed again. Any other command that changes a table stops the feeder. The new leader's first command used to be `Discard`,
which would have thrown away the first pieces of a big transaction. If there are such pieces, it now waits with that until it has reached a server.

It waits only while the server refuses logins with `57P03`, so other failovers are as before, and for 20 s at most, so a lost quorum doesn't hold a shutdown up for long.

**The status.** The tests also excused a `freshet.sources` that said "no leader" or "capture is starting" after an election. An operator's monitor saw the same flicker. The query now waits for the new
leader's first word, for up to 10 s from when the lack was first seen, so an outage slows only its first queries.

**Tests.** `PostgresSlotsTest` has a quorum in every case, and forces the elections. Its voters wait 3 s for a silent leader, since an election of the machine's own making just before the shutdown leaves no stream
for anybody to keep. In `CaptureSimulationTest` and `CopySimulationTest`, nine in ten deposed leaders are told to ask for the lead back, under all the other faults.
