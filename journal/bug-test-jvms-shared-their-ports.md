# The tests' JVMs shared their ports

Found by the developer, in a full run.

**How it showed.** `PausedGatewayTest` failed once as its cluster started: "a-1 can't have port 24567: Address already in use".

**Cause.** Each of the four JVMs was meant to take its own part of the ports, by Surefire's fork number. `jcmd` showed that property to be empty in all four,
so they all drew from the same 1,000 ports. A first guess, that a parallel build deals out numbers that coincide, was wrong. Who held the port was not seen.

**Fix.** Each JVM takes its part by a file lock (`PortShare`).

**Test.** None: the clash is rare. **Cost.** None.
