# A dropped map's files stayed under G1

**Seen:** `MemoryTest` found files of dropped views on a gateway and on store voters, a minute after the drop. It showed once small heaps had G1.

**Cause:** a map's files go when the collector finds it unreachable, and a node asks for a collection after a drop. We first looked for a leak. But three more
concurrent cycles freed nothing, a full collection freed everything, and a dump had no live map. G1's concurrent cycle takes the young generation for live,
so garbage that is partly young and partly old keeps itself, and on a quiet node nothing ages.

**Fix:** objects become old at their third collection, and a node asks for four cycles in a row. A full collection would stop a big heap for seconds.

**Test:** the end of `MemoryTest`. Nodes that are run by `freshet node` have the same threshold. Workers have 1, and close their files without the collector.
