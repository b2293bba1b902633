# Evidence that a client is there

**Problem.** TCP goes on sending for a socket that has been closed. After a cut, a request arrives one round trip ahead of its close, and that is enough to commit it. The gateway asked for a probe only after it had lost the controller,
and [three kinds of cut](bugs/write-held-back-by-any-cut-lands-late.md) got past that.

**What is evidence.** A closed socket answers new bytes with a reset (RFC 1122, 4.2.2.13). So if a byte that left after some time is acknowledged, the socket was open after that time. `DeliveryTest` checks that on the kernel.

**Chosen.** Before an answer, at most four times a second, the gateway notes how many bytes the kernel has sent. Once more than that are acknowledged, the client was there then. A commit starts at once if that is under a second ago, and otherwise waits for a probe's acknowledgement.
A commit that outlasts the second is probed, and taken back after 0.7 s with no answer. Only the commit is: a deployment that waits for a fill goes on.

| Option | Why not |
| --- | --- |
| Infer more cuts, from pauses and the writers' silences | It misses the cut that only clients see. |
| Probe after a second without input | Input is no evidence. A pipeline's requests can be held back one after another. |
| Ask whether everything has been acknowledged, and when the last byte was sent | A pipeline always has answers on their way, and would be probed every second. The kernel's time of the last send counts resends, which may have been lost. |
| Allow for the kernel's smoothed round trip | A cut can inflate it. The least one can't be. |

These were judged by reading. Only the chosen one was built.

**Cost.** Twelve clients on loopback made prepared one-row updates, and counted the segments that they were sent beyond their answers. The machine was crowded, so the counts say more than the times. There was one run of each.

| Rest before the commit | Commits | Extra segments, 0.5.0 | Now | Median ms, 0.5.0 | Now |
| --- | --- | --- | --- | --- | --- |
| none | 2,400 | 0 | 0 | 8.3 | 8.7 |
| 0.5 s | 72 | 0 | 0 | 3.9 | 3.1 |
| 1.3 s | 72 | 0 | 72 | 4.1 | 5.8 |

So an idle client pays about 2 ms here, and its round trip elsewhere. I had expected 40 ms of delayed acknowledgement, but the Linux clients here didn't delay it after such a rest. Other systems may. A busy connection costs four system calls a second. Lumen was not timed.

**What is left.**

- A proxy acknowledges for its client, and the protocol has no message that a client must answer during a statement. The gateway gets the same bytes from a client that has gone and from one that waits, so [that stays an assumption](../docs/assumptions.md).
- A client whose window is shut can't be probed. It is taken to be there, since its close would drop all that it has yet to send. A commit of its that is already under way isn't taken back during a cut.
- The second and the writer's lease add up if a cut of the client is followed at once by a cut between the gateway and the source. Then the bound is 2.75 s.
- Without epoll there are no counts. An idle client is probed, and its commit waits 1 ms for a reset.
