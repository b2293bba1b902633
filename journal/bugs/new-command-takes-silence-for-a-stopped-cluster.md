# A new command took silence for a stopped cluster

Script: `crash/new-command-ends-an-older-cluster-that-answers-late`, which is its test. A model testing the operator's tools found it.

**How it showed.** A cluster of 0.4.1 was paused for 4 s. This release's `export` then ended all its nodes.

**Cause.** After a second without an answer the command spoke its own oldest version, and nodes believe any link's mark.

**Fix.** With an older release's file, a command goes on only once most of the nodes that it asks have answered or refused. A minority may be silent, or one dead machine would bar an upgrade.
A network that rejects connections still looks like a stopped cluster.
