# A rolling restart put views behind

Script: `timed/rolling-restart-puts-views-behind`. Found by the benchmark.

**How it showed.** At `6086a119`, views were 4 to 18 s behind at full load, and a gateway's own clients 5 to 25 s, always around the gateways' restarts.

**Cause.** A gateway that had just started, with cold code, was given 6,000 clients in 10 s and then the other 6,000, while other nodes started beside it.
[A limit on connections](one-gateway-cannot-take-the-others-clients.md) then hid for a time how much of that was left.

**Fix.** `restart` moves clients in rounds of 10 s that at most double those of the emptiest gateway, and add at most 2,000 (`ClientMoves`).
Gateways go in batches of their own, and their stand-ins are checked again after the rounds.

**Measured.** `./freshet bench --json --check-every 200 --warm-up 15 --seconds 10 --scenario rolling-restart`, on 32 vCPUs that ran nothing else.

| | worst freshness | clients that moved | slowest commit | the restart took |
| --- | --- | --- | --- | --- |
| `f5b19908`, before the rounds | 1.36 s | 2.19 s | 5.0 s | 129 s |
| the same with them | 1.00 s | 1.29 s | 2.4 s | 346 s |
| `38105ffe` | 0.87 and 0.76 s | 1.40 and 1.32 s | 2.4 s twice | 363 and 350 s |

So on a quiet host the limits already held before the rounds, in that one run. They add slack. The slowest commits are those that lost their connection, for which the driver waits 2 s.

**Tests.** `ClientMovesTest` and `RestartOrderTest.aGatewayGoesByItself`.

**Cost.** A restart under Lumen's load takes 2.7 times as long. With under 500 clients the rounds add nothing.
A gateway refuses new clients for longer: with 1,200 clients a tester saw 51 s, against the release's 32, for one that knew no other gateway.
