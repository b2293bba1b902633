# A write that a cut held back landed after a later one

**How it showed.** Models testing writes and suspected bugs dropped packets for 4 s while twelve clients sent a write and closed. All twelve overwrote later, acknowledged writes. It took a cut that only clients saw, a frozen machine, or any cut while the controller was away.

**Cause.** The gateway took arriving input for a sign of its client, unless it had inferred a cut from its own contact with the controller. TCP goes on sending for a closed socket.

**Fix.** A commit needs [an acknowledgement of the gateway's own bytes](../evidence-of-a-client.md). The inference is gone.

**Test.** `PresenceTest` and `DeliveryTest`. The scripts are [`write-held-back-by-a-cut-of-the-clients-lands-late`](../../testing/bugs/lost/write-held-back-by-a-cut-of-the-clients-lands-late.py), [`write-held-back-by-a-frozen-machine-lands-late`](../../testing/bugs/lost/write-held-back-by-a-frozen-machine-lands-late.py) and [`write-held-back-by-a-cut-lands-late-without-the-controller`](../../testing/bugs/lost/write-held-back-by-a-cut-lands-late-without-the-controller.py).

**Cost.** One round trip for a commit that follows over a second of quiet.
