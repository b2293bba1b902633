# Nodes that join one machine take its cores

**Found by** the benchmark's scenario `two-voters`. Commits waited 1.5 to 5.4 s while the groups grew to five voters, and still 1.3 s once followers kept their tables on the heap.

**Cause.** `apply` started all fourteen new JVMs at once, and each takes two or three cores for some seconds. We had suspected the groups' elections and the disk. But each election took 50 ms, and no sync was slow.

**Fix.** It starts three at a time, as a rolling restart does, and keeps a group's nodes together. The next start once those answer, or after 3 s.

**Tests.** `StartWavesTest` covers the division only. `timed/commits-wait-while-the-cluster-changes.py` is the case at full size, and [the figures](../losing-a-primary.md#restarts-resizes-and-five-voters) are with the others.

**Cost.** `apply` takes about a second longer for each three nodes, on a cluster of one machine.
