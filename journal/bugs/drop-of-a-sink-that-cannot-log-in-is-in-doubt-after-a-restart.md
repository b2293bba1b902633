# The drop of a sink that can't log in is in doubt after a restart

Open. It is a cost of [an earlier fix](repeated-stop-succeeds-while-a-commit-is-on-its-way.md), whose page has its finder. `testing/bugs/promise/drop-of-a-sink-that-cannot-log-in-is-in-doubt-after-a-restart.py`.

**How it shows.** `DROP SINK` takes effect but gives `40003`, though no commit is on its way. A new sink works, and ends the doubt.

**Cause.** Only a gateway's memory knows whether its last commit was answered.

**Why no fix is complete.** Take two histories. In one, the server answers a commit, and the gateway is killed before it has noted that. In the other, the commit waits for a standby, and the gateway is killed at the same instant.
Every disk of the cluster is alike in both, and the server refuses the login in both. Success is wrong in the second, so it can't be given in the first.

The script's sink is idle, so a note could tell its case apart. These were weighed on paper, and none was built:

| Option | Verdict |
| --- | --- |
| A note at shutdown | Nodes have no shutdown but the end of their process. |
| A synced note on the gateway's disk, before and after each commit | A gateway on an old copy of its disk vouches for a commit that is still on its way. That trades a needless error for a wrong success. |
| The same in the controller's log | Sound. But every commit of every sink then costs two entries in the log that all moments go through, and waits for one. |
| An entry only when a sink falls idle or wakes | Sound and cheaper, but helps neither a busy sink nor the script's, which wrote just before the restart. |
| Asking with another login | That is what a new sink on the target does. |

**Test.** The script.
