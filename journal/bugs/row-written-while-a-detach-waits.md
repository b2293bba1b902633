# A row that is written while a detachment waits stays in the table

Script: `wrong/row-written-while-a-detach-waits-for-a-reader-stays`. Found by a model testing the fixes.

**How it showed.** Under `publish_via_partition_root`, `DETACH PARTITION CONCURRENTLY` waited for a transaction that had only read the table. A row that was then inserted into that partition,
directly or by that transaction through the table, stayed in Freshet's table for good. 0.5.0 has it too.

**Cause, by reading.** Until the detachment ends, the server goes on sending the partition's changes under the table's name, with no new Relation message.
The new copy [waits only for transactions that have an id](../postgres-open-writers.md), and the detachment's end changes no description.

**Fix.** None yet.
