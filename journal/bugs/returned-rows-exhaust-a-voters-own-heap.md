# Returned rows exhausted a voter's own heap

Script: `crash/returned-rows-exhaust-a-voters-own-heap`. The lead came from the checker, whose probe of limits lost a node in one of seven runs. That run's log was not kept, so it is only likely that this was its cause.

**How it showed.** The probe's last steps left up to 367 of a primary's 400 MB live after a full collection. Repeating them 26 times ended no node, not even on one core, with a slow disk, or with 360 MB.
With `UPDATE ... RETURNING` in place of the `DELETE`, the first try ended two primaries in turn.

**Cause.** Maps may take half the heap while they spill, the log about a quarter, and returned rows a quarter. `up` and the agent add 512 MB to that plan. With `-Xmx`, or under `freshet node`, nothing did.

**Fix.** A voter's maps take their third only of what is left beside that room, or beside half the heap if that is less. `storage.memory_bytes` still overrides it.

**Rejected.** A lower limit on returned rows, which is a stated one. Counting them among the maps: one big read would send tables to disk for good.

**Test.** `VoterHeapTest`.

**Cost.** Such a voter's tables spill sooner: at 67 MB instead of 133 in a heap of 400 MB, and at 2.5 GB instead of 2.7 in one of 8 GB. That was not timed. Heaps that `up` or an agent chooses are as before.
