# The benchmark could not prove that the zombie was refused

**Found by** the benchmark, which said so in `three-failures`.

**Cause.** It counted all workers' stale deltas, and every handover has some. So it needed a time in which no lease moved, and in that scenario leases move as the zombie wakes. The checker had settled for any stale delta.

**Fix.** The stores count grants and stale deltas for each worker. The proof is a stale delta of the zombie's while it was granted no lease, and the checker now asks for it in both scenarios.

**Tests.** `DrillsTest.otherWorkersHandoversAreNotTheZombies`, and `TakeoverTest` for the counter.

**Cost.** Up to two more series for each worker, on each store that has led.
