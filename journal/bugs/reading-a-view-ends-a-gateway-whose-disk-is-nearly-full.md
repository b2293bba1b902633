# Reading a view ends a gateway whose disk is nearly full

Open. Script: `crash/reading-a-view-ends-a-gateway-whose-disk-is-nearly-full.py`. **Found by** a model testing the core.

**How it showed.** A gateway with 30 MB of free disk stopped with status 70 at each read of a view of 190 MB, and took its other sessions along.

**Cause.** `RunMemory` spills, sorts and merges on other threads, and a `DiskException` there stops the node. One spill holds runs of several views, so no one reader can be refused for it.

No fix has been tried.
