# Resuming from far back killed the gateway

Script: `crash/resuming-far-back-kills-the-gateway`. Found by a model testing limits.

**How it showed.** `AFTER` a frontier 300 steps of 4 MB back ended each gateway that the subscriber tried.

**Cause.** Every step that was recalled from the store stayed on the heap until all had come.

**Fix.** Steps past the history's room are added up as they come, in bags that spill, with one for each stretch between frontiers that somebody waits for (`RecalledSums`).

**Not chosen.** `72000` at the heap's limit would be simpler, but the manual promises as much as the stores keep.

**Test.** `ViewHistoryTest`, which needs the new method.

**Cost.** A subscriber that comes after the recall has passed its frontier needs another.
