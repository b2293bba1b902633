# A rewritten partition ends the wait for a detached one's writer

Script: `wrong/rewritten-sibling-ends-the-wait-for-a-detached-partitions-writer`. Found by a model testing the fixes.

**How it showed.** Under `publish_via_partition_root`, a transaction wrote to a partition that was then detached concurrently. The table's other partition got a `TRUNCATE` or `VACUUM FULL`
before that transaction committed. Its row stayed in Freshet's table for good. 0.5.0 has it too.

**Cause, by reading.** The rewrite starts another copy. `SpanningWrites.sparedIn` compares the last two descriptions, which both lack the detached partition, and spares the other for its new file.
So that copy [waits for nobody](../postgres-open-writers.md).

**Fix.** None yet.
