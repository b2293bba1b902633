# A quick, steady check

**The problem.** `./check` took 29 minutes on 32 cores, kept no times, and ran its parts in turn: the linting build with each module's
tests, 85 end-to-end classes four at a time, the simulations, seven losses of power, and 26 open bugs that could not fail it.
The linting build takes 135 s and a plain one 25 s.

## Options

| | |
| --- | --- |
| More Surefire forks | Not tried. Maven orders tests only within a module, and every fork counts the same, be it a codec or 20 nodes. |
| One JVM and cluster for each class | The cleanest. But `HttpTest` by itself took 167 s of CPU, and with five neighbours 230 s. |
| Free JVMs take the next class | Not tried. Neighbours would change from run to run, and so would clashes of names. |
| A few cores of its own for each JVM | Not tried. Nodes choose their collector and compiler by their cores, so no test would meet ZGC. |
| A runner with fixed groups, by recorded times | Chosen. [How it works](../docs/internals/testing.md#how-the-check-runs). |

## Where the time goes

One whole run of the first version, `b1558982` less the commits just before it, from a fresh clone. Other work shared the 32 cores, and the load
averaged 95 and reached 155. It took 19 minutes, and 3,367 tests passed. The order came from guessed times.

| | classes | seconds, summed | seconds of CPU |
| --- | --- | --- | --- |
| End to end | 85 | 3,953 | 12,493 |
| Simulations of many seeds | 5 | 1,059 | 4,830 |
| Losses of power | | 330 | 2,486 |
| Modules' tests | 177 | 1,310 | 1,375 |
| Java's formatter and linters | | 684 | 623 |
| Scripted simulations | 21 | 202 | 512 |

**The roofline** is CPU: 22,300 s over 32 cores are 11.6 minutes, after 40 s of building. More JVMs at once would gain little, and starve tests.
The next gain is in starting fewer clusters. What each change gained by itself was not measured.

## Wrong guesses

- Memory was expected to be the limit, at 20 GB a cluster. Most took 3 to 8 GB, and the biggest 14.
- The simulations got a quarter of the memory, so the scripted ones waited behind those of many seeds, and the run ended with three minutes of nothing else. They now get 35%.
- At the lowest priority the linters took 684 s. They now run at the usual one, where cores allow.
- Priorities count only within a session, and each node is a session. So all test JVMs together had the weight of one node. Each now has its own.
- An edit during a run made the launcher compile again under the running JVMs, and one failed with `NoClassDefFoundError`. The check now pins its build.
- Test JVMs with only the first compiler gained nothing on 2 cores: 188 s of CPU against 191 for `RepairTest`.

## Compiling less

With 4,000 tests the check had grown to 34,300 CPU seconds, and 19 to 21 minutes. A profile gave the optimising compiler a quarter to a third of a simulation's samples.
Each row is one run on a busy machine, where the same work varies by a fifth or more.

| change | trial | CPU seconds before | after |
| --- | --- | --- | --- |
| Only the first compiler in nodes | Four end-to-end classes | 1,073 | 792 |
| Less inlining, the parallel collector, huge pages and compact headers | `ClusterSimulationTest`, 200 seeds | 570 | 397 |
| Less inlining | The linters | 947 | 703 |
| All three | The whole check | 34,330 | 30,019 |

That is still 15.6 minutes of 32 cores, before the build. Classes that put a cluster under load keep the nodes' default compilers, since that is where a miscompilation has shown.
The losses of power take 3,600 s, and were not profiled. The simulations have no hot method: the largest, summing a simulated disk's files, is 7% of one class.

## Two cores

The whole check was not run there. On two cores of the busy machine, end-to-end classes took 0.4 to 0.8 of the CPU that they take on 32.
That makes about 10,000 s in all, or 83 minutes with both cores always busy. So modules' tests run two at a time there, and the linters take what is left over.

In those samples `StandInsTest` failed once, as it made its first table and view: "contact with the controller was lost during the commit".
The two cores were not its own, and the machine's load was 80. Its cause was not traced, and it was not run again.

## The three flakes

| | cause | mended by |
| --- | --- | --- |
| `MemoryTest` | Copying a row of 14 MB outlasted the election timeout | [Announcing huge commands](bugs/huge-row-unseats-its-primary.md) |
| `DemoTest`, `MemoryTest` | A request was given up after two leaders that had only been slow | [Counting only deaths](bugs/request-is-blamed-for-leaders-that-live.md) |
| `PausedGatewayTest` | Its clients hung up before the pause, and its ports were not held | [Waiting](bugs/paused-gateway-test-loses-its-load.md), and [holding them](bugs/test-jvms-shared-their-ports.md) |

Those fixes are older than this runner, and no flake showed again. All three passed in the run above. `DemoTest` and `PausedGatewayTest` also passed
on two cores, and the latter without root. So few runs can't rule out a rare one. The first three causes needed a starved machine, so these
classes keep the 8 cores that each had before.
