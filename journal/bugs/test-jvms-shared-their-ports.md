# Ports were chosen and not held

**How it showed.** The developer saw `PausedGatewayTest` fail once as its cluster started: "a-1 can't have port 24567: Address already in use". Each test JVM was then given its own part of the ports, by a file lock.
That was not enough: in CI, `RepairTest` failed with "gateway-1 stopped with status 70: bind(..) failed with error(-98): Address already in use".

**Cause.** A port counted as ours once a probe had found it free, but its node binds it seconds later, a gateway's SQL and HTTP ports last, and lets go of it whenever a test kills it.
The parts bound only the test JVMs. `freshet bench` (`LumenTest`) and the launcher's rehearsal for shared classes (twice in `ReleaseTest`) drew from all of the parts, and those two classes run just before `RepairTest`.
Who held the port in CI was not seen. The product had the same fault: two benchmarks could choose the same ports, and the rehearsal could take one of the cluster whose `up` had started it.

Others of the kind, found by reading:

- Each JVM counted PostgreSQL's ports from a random place in the same 4,000, and a port was free during `initdb` and while its server was stopped.
- Four test classes asked the kernel for a port and closed it, so that any outgoing connection could take it.
- `RestartTest` adds a shard on ports that nobody had probed.

**Fix.** Whoever chooses a port keeps it bound, without listening, until its process ends. The node listens beside it, by `SO_REUSEADDR`. `Ports.anywhereFree` does this for clusters, with 16 ports to spare in tests,
and `ReservedPorts` for single servers. The parts are gone. The rehearsal listens on `127.0.255.1`, so it can't take a port that a user or a script of `bugs/` has named.
The checker's test draws from 10,000 to 16,000, which no other test uses, and the scripts that must pass name ports of their own lane. Neither was changed.

**Test.** `PortsTest` and `ReservedPortsTest`.
A trial had a second process choose as the rehearsal does, again and again, while `up` was about to start on chosen ports. Before, 40 of its 8,812 choices overlapped them. It bound the one that ended on the SQL port, and `up` failed with CI's words.
After, it made 267 choices, until no room was left, and none overlapped. With only 100 ports for outgoing connections, those took a port that had been probed, and all others but the reserved one.

**Cost.** One open socket for each port, in the process that chose it.
