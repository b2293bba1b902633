# Starting 25 JVMs on two cores

A local cluster is 25 to 34 processes, and it has to start on a laptop. Without help, `up` took 17 to 21 s on two
cores, nearly all of it CPU: each node loads about 3,700 classes.

All runs were `up` on an empty folder, pinned to two cores of a busy 32-core machine, planned for 8 GB, with the serial
collector and only the first compiler. One run each, so small differences mean nothing.

| shared classes | `up` | nodes' CPU | memory (PSS) | made in |
| --- | --- | --- | --- | --- |
| none | 17.0 s; 21.2 s | 32 s; 40 s | 1.9 GB; 1.7 GB | |
| dynamic archive (`ArchiveClassesAtExit`) | 12.0 s | 23 s | 2.0 GB | 4.6 s |
| AOT cache | 15.9 s | 30 s | 2.2 GB | 9.5 s |
| AOT cache, not relocated | 15.4 s | 28 s | 1.7 GB | 9.5 s |
| static archive, not relocated | 14.6 s (beside the 21.2 s) | 27 s | 1.4 GB | 9.3 s |

The wrong guess was that JDK 25's AOT cache would win. It loads and links every class of the training run at once,
7,800 of them, and a source voter needs none of the SQL planner's. One cache for each role would mean six training
runs. The dynamic archive was as good as the static one, but it prints errors at every start, because the JDK's base
archive was made without `--enable-native-access`. An archive that is relocated is shared by nobody, and costs memory.

We chose the static archive, trained by `Rehearsal`, which plays every role in one JVM. On 32 cores `up` takes 3 to 4 s
without any archive, and making one after every edit would cost more than it saves, so the launcher makes it only on
up to four cores.

`down` sends `SIGKILL`. An orderly stop would be a second path to keep right, and would leave recovery untested until
the day that it is needed.
