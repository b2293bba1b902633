# A node that starts on a full disk is lost track of

Script: `promise/agent-loses-a-node-that-started-on-a-full-disk.py`. **Found by** a model testing the operator's tools.

**How it showed.** An agent restarted a gateway while its disk was full. It said that it could not, kept starting doubles, and left the first running when it stopped.

**Cause.** The pid file was written after the start, as a new file, which needs a free block. The keeper of a cluster made by `up` did the same.

**Fix.** The pid is written over the old one. If even that fails, the agent ends the process that it started.

**Rejected.** Only ending the process: a voter must be able to start on a full disk, to take the `DROP` that frees it. Finding nodes by a scan of `/proc`: every look for a stopped node would read every process.

**Test.** Only the script, since a full disk needs root. The keeper's half was not shown.
