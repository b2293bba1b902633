# A distant client's pipeline hung

**Seen:** at a round trip of 70 ms, the first commit of a long pipeline never went through.

**Cause:** [that commit waits](pipelined-write-lands-after-its-client-has-gone.md) until the client's machine has acknowledged a probe. The kernel's
`TCP_INFO` tells only whether everything has been acknowledged, and a new probe left every 50 ms. So one was always on its way.

**Fix:** no probe follows the one that is awaited, unless the gateway itself was held up. That alone would leave a distant client unwatched for a round trip,
in which it could close unseen. So after a silence of 150 ms or more the probes start again, and the commit waits one more round trip for a reset.

Counting unacknowledged segments was rejected: TCP merges them when it sends them again, so a cut-off client would pass for one that answers.

**Test:** `PresenceTest`, at round trips from 2 ms to 2.5 s, and `testing/bugs/hang/distant-clients-pipeline-hangs.py`.
**Cost:** the first commit of such a pipeline waits one round trip, or two if that is over 150 ms. The next ones don't wait.
