# A server that was left out got its slot again

**How it showed.** A tester who had not written the code cut the capture nodes off from the other nodes, and took a standby off the source's list. It had a new slot afterwards, which outlasted `DROP SOURCE` and kept its log.

**Cause.** The gateway dropped the slot, and the leader, which had not heard of the change, made its spare slot again.

**Fix.** Before it makes a spare slot, a leader has the controller's quorum confirm the source's definition. That alone leaves a gap, since the statement can come between the answer and the slot.
So the leader opens its session first and asks afterwards, for a snapshot's slot too, and the gateway ends the source's sessions on a server before it drops the slot there. Either the leader is refused, or its session is ended.

**Test.** `PostgresSourcesTest` covers the ending of sessions, and failed without it. Only the script covers the confirmation.

**Cost.** No spare slot is made while the controller is away. Those that exist are still moved on. For a role that may not end sessions, the gap stays.
