# Where the time goes after `kill-all`

## The problem

With every node killed at full load, all views should be fresh again in 10 s. They took 23 to 28. [Earlier work](restarts.md) had made loading and replaying cheap, and blamed cold code.

Every figure is one run. Those at full size are of a virtual machine with 32 EPYC cores that ran nothing else, but whose host was busy. *Waited* is how long its cores waited for the host's during the whole run.
On a calm host that is about 2 s.

## The timeline

Seconds after the nodes were started again, with the code of `d908d1d9`:

| done by | default options | bigger first heaps, more compilers | bigger first heaps, all nodes in one Unix session |
| --- | --- | --- | --- |
| waited, s | 500 | 471 | 88 |
| `shipments`' voters have started, met and verified | 3.8 | 2.6 | 2.9 |
| they have loaded | 6.8 | 4.8 | 5.5 |
| they have replayed and elected | 9.0 | 6.8 | 7.7 |
| the stores have leaders | 8.5 | 6.4 | 8.9 |
| the replicas have replayed | 9.7 | 7.7 | 7.8 |
| every group has begun its last long leap | 26.7 | 24.0 | 15.9 |
| no view is 2 s behind | 34.9 | 32.9 | 19.4 |
| the workers' cores while they leapt, without compilers | 3 to 5 | 3 to 5 | 7 to 8 |

So there are two halves. Nothing can be computed for the first 8 s, in which 34 JVMs start, and five copies of each table and six stores load and replay. The machine is nearly full throughout, and over a third of that is compilers.
Then one worker, which had all the standbys and so has all the checkpoints, leaps over 25 s of commits from before the kill and all that have come since. Meanwhile 16,000 clients log in, and writers
send their backlog as fast as it is taken.

## What was built

| change | commit | what it did by itself |
| --- | --- | --- |
| A run from a checkpoint under 3 minutes old gets a minute before a fill races it, in place of 15 s | `b80f9947` | The 15 s began when the controller had a leader, and the first five went to waiting for replicas. So any recovery that was not over at 19 s had to share a full machine with fills. At half the size on an overloaded machine such fills began at 18 s, and recovery took 70. Not timed apart. |
| Standbys wait until every such run publishes | the same, and `aada4077` | In a profile at 0.4 of the size, they had begun 5 s before the last group was fresh. Not timed apart. |
| A replica reads and decompresses its log ahead of the replay | `9330bf2f` | Reading had taken about as long as applying, in turn with it. The last replica is now done 0.1 to 0.9 s after the election. The first had been done 0.3 to 1.3 s after it. |
| No marking for growth in a node's first 10 s | `9330bf2f` | A voter had marked 5 times while it loaded, and a replica 9. Marking had been 2 of the first 128 CPU-seconds. |

None of these shows in the total, because no run had a calm host.

## What did not help

A saved cluster was started again without clients, until every group was ready. The figures are CPU-seconds of all nodes.

| JVM options | at 0.3 of the size, on an overloaded machine | at full size |
| --- | --- | --- |
| the defaults | 274 | lost to a fault of the script |
| no huge pages | | 323, in 14.7 s |
| the first compiler inlines little or nothing, so that small hot methods stop counting sooner | 265, 281 | 314, in 15.6 s |
| methods are profiled later, and only while the second compiler is idle | 297 | 314, in 16.6 s |
| the JDK's cache of classes and profiles, one for each role, trained on this very restart | 311 | |
| that cache without its profiles | 349 | |
| only the first compiler | 160 | 236, in 12.5 s |

The last row is no option, since it doubles the cost for good. It shows that with no profiling and no second compiler, and no client, the target is missed all the same.
We had expected much of the cache of profiles. It saves a tenth at best, and would need seven training runs under load for every build.

Heaps that start at their last size loaded in 2.2 and 2.6 s in place of 3.0, in runs whose earlier phases were as much quicker. They were not kept, and nor were more compiler threads.

## What to try next

**Each node has a Unix session of its own, and Linux shares a full machine equally between those** (`sched_autogroup_enabled`), unless a CPU cgroup applies. The worker on which all views wait then gets no more than
a follower's compiler. With all nodes and the driver in one, it got twice the cores, and recovery took 19 s. But that run also had the calmest host, so it proves little. It was not kept: a cluster would then get less of a machine
that it shares with other busy programs, and that was not measured.

The first half would shrink if replicas served their logs before they had loaded their tables, and if a run leapt before the stores had told it their version. Neither was built.

## With tables in files

Followers and replicas [no longer load their tables](tables-in-files.md). One run on a calm host took 19.6 s all the same. Two on a host that withheld 3 to 5 cores took 26.4 and 22.6, and their logs and threads show why:

| seconds after the start | first run | second, with `-XX:-C1ProfileBranches` |
| --- | --- | --- |
| `shipments`' voters have loaded | 2.2 to 3.7 | 2.9 to 3.8 |
| they have replayed and elected | 6.9 | 4.7 |
| the stores have leaders | 6.1 | 4.9 |
| workers have loaded their checkpoints | 6.2 to 8.2 | 5.9 to 6.8 |
| every group publishes | 20.2 | 15.9 |
| no view is 2 s behind | 26.4 | 22.6 |

- **The replay had taken the load's place**: 25 s of log took 4.5 s in cold code. A checkpoint now follows each move of a table to its files, when it is smallest. That was not timed.
- **The machine is full from the third second on**, with 7 to 11 cores in compilers. The workers get 3 to 4 cores to leap with, and the gateways 5 to 8 for logins and the writers' backlog. A gateway's profile is flat: a quarter is the compiler,
  and binding statements a tenth.
- **Subscribers are the last 6 s.** Admitting them last would hand their cores to the leap, but they count toward the same finish, so we expect no gain while the machine is full. It was not built, and nor was serving a log before its replay.
- Without profiles of branches the fill took 23.5 s in place of 17.1, on that noisy host. The option was not taken.

The fill is bound differently. Of 17 s, about 4 go to the `CREATE`s and 3 to 4 pass before even the smallest group is ready. Then workers compute on 9 to 14 cores, since each group has only 8 slices, and the copies take 2 s.
