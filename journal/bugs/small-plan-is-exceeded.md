# A small plan of memory was exceeded

Scripts: `small-plan-is-exceeded` and `plan-below-the-smallest-heaps-is-exceeded`. The developer found it, by measuring.

**How it showed.** No node had been tried under a cap equal to its plan. It still hasn't: the machine's control groups were not ours to change. The developer measured anonymous resident memory instead,
while 18 nodes loaded 3 million rows of 170 bytes, filled a join of them and took updates. Planned for 4,000 MB, they took 6,311. A cap would have killed some.

**Cause.** Every heap has 512 MB beyond its plan, as room for one big request. The serial collector, which runs heaps under 150 MB and all heaps on up to 4 cores, has no soft limit, and filled that room with garbage.

**Fix.** `HeapWatch` has such a heap collected when it passes its plan, or twice what was live if that is more.

MB, one run each, on 32 cores at a load of 45 to 120. The runs before the fix had not finished the fill when they ended, and those after it had.

| plan | the peak of all nodes, before | after | a source's voter or replica, planned for 128, before | after |
| --- | --- | --- | --- | --- |
| 4,000 | 6,311 | 4,874 | 697 to 735 | 342 to 429 |
| 8,000 | 6,740 | 6,029 | 707 to 727 | 353 to 435 |

**Test.** `HeapWatchTest` has the rule. Only the measurement shows what the collector does without it.

**Cost.** Full collections come sooner on those heaps. Their pauses were not timed. After the fix no loop was held up for 250 ms more than once in a run, and the two runs had one election beyond the first of each group.

## Where the rest went

The plan of 4,000 MB was still exceeded by a fifth. The JVM's tracking of native memory and each process's mappings, at the end of one run that peaked at 4,935 MB:

| node | planned heap | heap that it held | all else | live after a full collection, in a later run |
| --- | --- | --- | --- | --- |
| a source's voter | 128 | 316 | 76 | 70 to 117 |
| a replica | 128 | 270 | 80 | 62 to 121 |
| a store's voter | 128 | 309 | 77 | 49 to 129 |
| a worker | 707 | 316 | 87 | |
| an idle capture node | 128 | 34 | 51 | |

The wrong guess was RocksDB. What is outside the heaps is about the 80 MB that are planned, and what is live fits the plan.

**Causes.**

- The serial collector gives nothing back until 70% of a heap is free. A node kept the most that it had ever held.
- `HeapWatch` let a heap stay at up to twice what was live, for good once the load had ended.
- Heaps that were raised to the floor of 128 MB took that from nobody.
- By reading: an agent's heaps added up to 80% of the memory, however many JVMs had to fit in the rest.

**Failed attempt, at the first two.** A serial heap shrank after each full collection, except a controller's. One that was past its plan, and quick to collect, was collected within 10 s. The script passed.
But a collection took 40 to 200 ms, and voters elect after 350. `MemoryTest` then failed with a primary that was lost twice, and [huge rows](huge-row-unseats-its-primary.md) caused 58 elections against 23 in one pair of runs. It was undone.

**Failed attempt, at the other two.** The workers gave up what the floors add, down to 384 MB each, and an agent counted its JVMs. A tester who had not written the code showed the price: on 6,000 MB a default cluster's workers went from 901 to 384 MB,
and a window view that had fitted was stopped with `54000`, since a partition can't spill. It was undone, and the limit is 360 MB again. The tester's script is not kept: it then inserts a row that changes the whole window, which passes 360 MB on the build before the cut too. Every role's limits are shares of its heap, so a cut anywhere refuses something that works today.

One run each, on 32 cores at a load of about 100. Shared classes, which the launcher makes in the background, save about 15 MB a node.

| | shared classes | the peak of all nodes, MB |
| --- | --- | --- |
| before | no | 4,935 |
| shrinking heaps, and the workers cut | no | 3,745 |
| the same, and the collection within 10 s | not noted | 3,183 |

## What worked

Both attempts had cut the wrong thing. The serial collector can shrink a heap only by stopping the node, and limits refuse work, where caches only spill.

- Small heaps that hold data have G1, with regions of 1 MB and no huge pages. It shrinks a heap after a concurrent cycle. We had feared its own memory: it commits 43 MB, but little of that is ever touched.
- In a heap of 128 MB, tables and recent entries get half of their usual shares (`Heap.FOR_CACHES`). No limit on requests has changed.

The two were not measured apart. One run each, on 32 cores at a load of about 90, with no shared classes, MB:

| planned for 4,000 | before | after | a source's voter, after | a replica |
| --- | --- | --- | --- | --- |
| 18 nodes, 3 million rows and a join | about 4,600 | 2,919 | 160 | 139 |
| 28 nodes, three sources of a million rows | 4,515 or more | 3,805 | 167 to 184 | 150 |

**What is left.** The plan still doesn't count the floors, so 28 nodes on 4,000 MB would pass it if their workers and stores were full too. Refusing such a plan would stop light clusters that run today. No node has been run under a control group's limit.
The open script `full-nodes-exceed-a-small-plan` shows it: of a plan of 3,000 MB, 28 nodes took 1,599 when idle, and then 3,399.
