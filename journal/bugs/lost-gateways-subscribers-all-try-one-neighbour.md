# A lost gateway's subscribers all tried one neighbour

Script: `promise/lost-gateways-subscribers-all-try-one-neighbour`. Found in [the runs that lost a zone](../lost-zone.md).

**How it showed.** One gateway got all of a lost one's clients. On a starved machine they never finished a login in 1.5 s, and tried for ever.

**Cause.** The examples and the benchmark's subscribers took the gateways in the order given. The benchmark's also gave a login no longer than a silence.

**Fix.** Each subscriber has its own order after its first gateway.

**Undone.** The benchmark's logins also got longer once every gateway had failed them. A second reader found that this eased the fault runs, so they have 1.5 s again, and a starved one can still try for ever. The examples allow 5 s, and the manual says to. The browser's, which has no test, got that last.

**Test.** `FailoverTest`, and the script for the Python example. The runs at ten times Lumen need many machines, and were not repeated, so the gain is not known.
