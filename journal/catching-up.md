# Catching up after three failures, and after every node is killed

Runs are of `testing/checker/run --scale 1 --no-history three-failures`, some with `kill-all` after it, on 32 virtual cores of an EPYC that ran no other load. Each thread's time on a core, and its wait for one, was read twice a second.
The checker's time begins once both replicas have been told to end their lag, about a second after the first has. It ends when no subscriber is 2 s behind.

## Three failures

### The problem

Views were fresh 15.1 s after the faults, and 14.6 s in a second run. The benchmark took 4.2 s for the same backlog: 30 s, or about a million commits, for each of four big groups. The target is 2.5 s.

Our first guess was the zombie, whose runs wake with 46 s to make up. But the holder was not leaping at all. It ran on 2.5 cores, on the threads for small steps, and a subscriber of a light group got the backlog 100 ms at a time.
That is the period at which a live query asks for moments, and [every such moment bound every group](bugs/readers-moments-slow-a-catch-up.md).

| option | verdict |
| --- | --- |
| Leap over any awaited moment that is a few seconds old | No new message, but a transaction that waits out a stall would get `40001` for its patience. |
| Readers give their moments back | A gateway that dies gives nothing back. |
| **A mark lapses unless a gateway names it again** | Built. A lost message costs at worst `40001`, as an election already could. |
| **A live query asks more rarely as its views fall behind** | Built too, since it really holds its moments. It asks at multiples of a power of two, so all live queries choose the same ones. |

In the simulator, with 200 commits in a stall, the first takes a group from 200 steps to 24 beside transactions. The second takes it from 47 to 17 beside a live query.

### Where the time goes

Seconds from the first replica's release. One worker has all the big groups, since the other was the zombie.

| | before | with both, and lingering standbys |
| --- | --- | --- |
| light groups are fresh | 1.2 | 1.5 to 2 |
| half of the big groups | 3.6 | 3.6 |
| the last | 8.0 | 4.1 |
| the last subscriber | 15.5 | 4.5 |
| the checker's figure | 14.6 | 3.4 |
| cores of the holder | 3.5 to 4.5 | 6 to 7 |
| cores of the zombie's standbys | 3.5 to 4.5 | under 0.5 |
| cores of all collectors, and of compilers | 2.8, 1.6 | 3.5, 1.7 |
| idle cores | 6 | 6 to 7 |

Before, some subscribers also got nothing for 5 s while the small steps poured out, and moved to the other gateway. That was not traced further, and has not shown since.

A standby now **lingers** over a backlog of more than 5 s while its holder gets on: for 1.5 s, or 5 s on a crowded machine. It goes by the backlog, where [the earlier rule](what-the-files-cost.md#three-failures) went by the holder's bursts, so it
also covers a zombie, and leaves most big transactions alone. It was not timed apart. The earlier rule had gained 0.6 s.

**The limit.** The leap takes about 19 CPU-seconds, and its profile is flat: no method has over 6%. The steady load and its clients take 15 cores, which leaves 17, so 1.1 s. A replica replays the backlog on one thread in about 1.5 s, side by side with the leap.

### In turn with 0.5.0

On another such machine, with nothing else on it. No answer was wrong, and every run proved the zombie's refusal.

| | `24d312d2` | `2e9f5130` |
| --- | --- | --- |
| the checker's figure, s | 23.2 on a busy host, 12.0, 9.9 | **4.5, 4.0, 4.3** |
| `freshet bench --scenario three-failures`, one run, s | | 3.4. It was void, with a driver that was 12 ms late. |

So the promised 5 s hold, with half a second to spare, and the target is missed.

### What stands in the way

- **The holder gets 7 cores.** Its threads wait for one for 1.5 times as long as they run, while 6 are idle. [Placing them](cheaper-big-steps.md#a-model-of-the-scheduler) has been tried.
- **Its collector stops it for a quarter of the leap:** 45 to 49 pauses, of 1.0 to 1.1 s together. With `-XX:MaxNewSize=1280m` for workers, in place of 320 MB, one run had 19 pauses and 0.6 s, and took 3.3 s where the run before had taken 4.1.
  But the workers had 0.9 GB more before the fault, and we had not timed steady freshness or big transactions with it. So it is not the default.

## Every node is killed

The target is 15 s, and it is missed. `freshet bench --scenario kill-all` gave 21.5 s at `2e9f5130`, in one quiet run that was void, since its driver was 1.4 s late. It had given 27 at `24d312d2`, on another machine.
The gateways found every view fresh 16.4 s after the controller's election, and 11.4 s after that of `shipments`' primary.

The checker's runs show where the time goes. Seconds from the nodes' start, with checkpoints that the lag had left up to 100 s old:

| done by | as it is | with a smaller share for all but workers and controllers |
| --- | --- | --- |
| the controller has a leader | 1.6 | 1.0 |
| workers have loaded their checkpoints | 5.2 to 6.3 | 3.5 to 3.8 |
| two of `shipments`' voters have replayed | 6.0 | 8.8 |
| the third has, and there is a primary | 10.5 | 13.6 |
| half of the big groups are level | 18.0 | 20.3 |
| all are, and their subscribers | 22.4 | 22.3 |

**The machine is full.** In the first run's 23 s, compilers took 167 CPU-seconds, of which 58 were workers' and 40 gateways'. Beside those, gateways took 110, workers 98, voters 61, clients 53, replicas 37 and stores 35.
That is over 570, or 18 s of all 32 cores. Ending 8 s sooner would spare at most 120 of them, so a better order alone would need nearly every core busy from the first instant.

**Ranking the nodes failed.** Linux shares the cores equally between the nodes' sessions, and a process may lower its own through `/proc/self/autogroup`. With niceness 7 the leap took 8.6 s in place of 11.9, and the voters' replay lost as much.

### What to try next

- **The election waits for the slowest voter's replay**, 4.4 and 4.7 s after the second in these runs, and no worker can leap until then. Voters take checkpoints at different times, so one had 85 s of log and the others 20 to 30.
  A restarted voter must hear from all its peers, and one answers only after its replay. It could answer from a scan of its log. That changes the rule that keeps acknowledged commits, and was not built.
- **Workers' checkpoints may be 90 s old**, since a big group saves only when it has had a row for each 128 bytes. Saving twice as often would halve the leap, for about 20 MB a second more to the disk. That is an estimate.
