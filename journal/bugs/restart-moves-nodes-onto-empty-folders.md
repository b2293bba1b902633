# A rolling restart moved nodes onto empty folders

Script: `lost/restart-moves-nodes-onto-empty-folders`. Found by a tester who had not written the code, on real processes.

**How it showed.** On one machine whose nodes ran under a supervisor, or from a folder with a copy of `cluster.json`, `freshet restart` started
every node itself, on a new folder under `--dir`. They caught up one by one, and served. After the next reboot the real folders, all stale, served
instead: 99 of 100 acknowledged rows were gone, and nothing noticed.

**Cause.** Loopback addresses and no layout were taken to mean that the nodes run from `--dir`, and a missing pid file that a node had ended.

**Fix.** `restart` starts only the nodes that had a process from this folder when it asked them to end. The keepers of `up` now start a node that was asked
to restart, after 4 s, so the command works from a copy, and an interrupted one leaves no node down. `apply`, `replace` and `start` had the same
belief: they now start nothing on a new folder while the cluster's nodes answer and none runs from here.

**Test.** `RestartTest.commandsWithACopyOfTheFileLeaveEveryNodeOnItsFolder`.

**Cost.** From a copy, each step takes 4 s longer, and nodes keep their JVM options.
