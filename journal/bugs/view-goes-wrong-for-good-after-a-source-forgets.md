# Views went on over a source that had forgotten

**How it showed.** Two voters lost their disks, and the third was behind. The source used positions again, and a view applied the new changes to the
old rows, with a lag near 0. A store that forgot showed older frontiers.

**Cause.** The controller only waited for the old head to be passed. Nothing tied a position to the log that it was read from.

**Fix.** Each leadership has a random id, and the controller logs a bookmark with every moment. A primary whose log doesn't lead through it gives no
moments. The controller stops the source's runs, and its views say why, until the folders are back or the views are dropped. A shard that fails the same
check is reopened as after a restore.

**Tests.** `ForgettingSimulationTest`, with the controller up and away, and `HistoryTest` for bookmarks.
They were seen failing with the fix undone.

**Cost.** About 20 bytes a source in each logged moment. After most of a shard's voters restart, reads wait for the controller. A first version gave up waiting after 2 s, which made the promise depend on a timeout.

**Left then.** The source still took writes at used positions, and while the controller was away a worker that was behind could read them. Both are [fixed](source-that-forgot-uses-positions-again.md).
