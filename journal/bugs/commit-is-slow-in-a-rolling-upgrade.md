# A commit is slow in a rolling upgrade

Script: `timed/commit-is-slow-in-a-rolling-upgrade`, which has not shown it. Found by the benchmark, [once](../rolling-upgrade.md#measured), at 4.3 s.

**The wrong guess** was the leaders' handover. A leader goes last of its group and closes its links first, so its followers stand at their next beat.
In one upgrade from 0.4.0, on a busy machine, the script saw one election, and the slowest of 16,242 commits took 0.26 s.

**Likely cause,** by reading. The benchmark's driver takes a gateway's `57P01` for a broken connection, though it says that nothing has run. It then waits 2 s before it sends that commit again.
Clients are let go over many seconds, so a commit can meet that twice. That fits both the usual 2.4 s and the 4.3 s. The full run was not repeated, and neither the product nor the driver was changed.

Of the script's 12 ended sessions, psycopg gave no SQLSTATE for 3, so for a while the script took any broken connection. That would have passed a gateway that sent no `57P01` at all.
libpq makes a notice of an error that it reads behind the last answer. The script now looks there too, and demands `57P01` of every session. All 12 had it in the next run.
