# Ten times Lumen

## The questions for real machines

One copy takes 11 cores and its driver 3, so ten don't fit on 32. Three questions can't be answered on one machine:

1. What does one copy cost when its packets cross a network, with TLS? That is the figure that ten copies are held to, and it says how many machines they need. It takes ten small machines.
2. Do ten copies keep a p99 of 250 ms with clients on any gateway, at 11 times that cost, and through a lost machine and a lost zone?
3. Does a run that lives in one process work on several machines at all? It has only run on one.

The first try at ten copies ended with a controller that kept changing leaders. Before a second, three cheaper runs share one start:

4. Three copies at the same density of clients: do the machines carry the packets, and what do a lost machine and a lost zone do?
5. Lumen with 200 workers on six of twelve machines: does it keep a p99 of 100 ms when runs are apart from their replicas and stores?
6. A billion rows, with standbys and default settings. They don't fit on one machine. Its 30 sources and 6,000 views also try the mended controller.

Three copies showed that relays of two cores held the driver back, and that workers need machines with room to spare when a zone goes. So question 2 is tried again, with both.

Before ten copies run a third time, three small clusters share one start. None of them fits beside the others on 32 cores, and the first needs packets that vanish:

7. Two copies lose a zone. Do the lost gateways' clients now settle within 5 s, and what does a gateway spend on taking them in?
8. One copy has 100 workers of one core and 32 heavy views. Does placement find room for them, and what does each cost on these processors?
9. One copy has 100 million rows. Which nodes hold the memory?

The zone's return then cost more than its loss. So, again in one start:

10. Do two copies stay within 2 s when the zone returns, now that replays take turns?
11. What does one copy cost on this build, with as many clients to a gateway as ten will have?
12. Does one copy at full load stay within 2 s while a machine is silent for good, and its nodes are placed elsewhere?

It cost more still, with the leaders' loops half idle. Only machines with links of their own can show the next:

13. Which links carry the bytes when a zone returns, and is it its gateways or its voters and replicas that hurt?

And at full size, which takes 300 and 360 cores:

14. Do 1,000 workers form in a minute, and keep a p99 of 300 ms under views that need half of them?
15. Are a billion rows' answers right, and how much memory do they take now?

Last comes question 2 again, for five minutes and then through lost machines and a lost zone, with six gateways for each copy. A few spare machines are started, and those that lose most time to other guests are left out.

## The runs

One of each, in order, in 564 core-hours. [Another entry](runs-at-scale.md) has the machines and the figures of those that ended. **Every goal for ten copies was missed.**

| run | what it showed |
| --- | --- |
| One copy | 9.9 cores, and about 400,000 packets a second. A machine's tunnel carries half that, so packets and not cores set the number of gateways. |
| Ten copies on 139 machines | Failed: the controller went through 47 terms. Each new leader stalled for a second while it encoded the catalog for each of 48 gateways. Drawing shards was slow, and every gateway sampled the cluster each second. The drivers' clients then all reconnected at once. |
| Three copies | One slow relay held two copies to 25,000 commits a second. When a zone was cut off, leaders and leases moved in 1.5 s. Then 17 standbys were rebuilt at once on four machines, and freshness reached 12.4 s. Clients of the lost gateways took 43 s. 315 answers were right. |
| 200 workers | A run that lives in one process works apart from its replicas and stores. |
| A billion rows | The controller kept its leader through the load. The answers could not be recomputed: the driver asked for the next copy's rows after the log had dropped them. It now fetches them early too, which was tried only on two tiny copies. |
| Ten copies again | They ran. Gateways used 55.4 cores, workers 29.4, sources 18.3, stores 10.5, replicas 5.2 and the controller 0.9, in 291 GiB. About 10 cores went into forwarding. Gateways' tunnels were 70 to 78% busy. |

The last run does not show that the driver was not the limit. Relays' round trips had a p99 of 65 to 638 ms, reads queued for seconds in two copies, and one copy began with 50 s of commits
to catch up on. After the machines were lost the p50 stayed at 160 to 205 ms. At about 395 s we raised `source.retention_seconds` to 3,600 and restarted one replica for each copy, to keep the rows for recomputing.
In these runs a gateway gave up on a silent owner after 0.6 s. The present 0.25 s has not run at this size.

What each change gained was not measured by itself. Questions 7, 10 and 13 are answered in [the lost zone](lost-zone.md), 8 and 14 in [a thousand workers](thousand-workers.md),
9 and 15 in [a billion rows](billion-rows.md#with-standbys-and-default-settings), and 12 in [lost machines](lost-machines.md).

## The third run of ten copies

It ran at `51d10ea3` with default settings, on 36 machines of 4 cores, 15 workers of 8 and 60 gateways of 4, with 50 relays. Together with questions 7 to 15 it took 626 core-hours.
After 300 s, a machine with a follower of the controller and voters of other groups was destroyed, and replaced with an empty one. Then a zone was cut off. All 1,060 recomputed answers were right, with no phantom.

**The goals for freshness were missed again, and the driver was again a limit.** These machines were slower: a tunnel was 64% busy at 105,000 packets a second, where the last run's were 76% busy at 196,000.

| | the four copies whose relays' round trip had a p99 under 160 ms | the other six, at 1.6 to 8.2 s | goal |
| --- | --- | --- | --- |
| p99 of the whole 300 s | 331 to 449 ms | 1.1 to 7.7 s | 250 ms |
| worst | 1.7 to 2.7 s | 6.6 to 21 s | 2 s |
| the machine lost and replaced | 1.0, 1.1, 2.8 and 12.9 s | 1.2 to 30 s | 2 s |
| the zone cut off | 3.1 to 5.6 s | 2.7 to 13.4 s | 2 s |
| its gateways' clients | 5.9, 7.1, 8.6 and 23 s | 5.4 to 283 s | 5 s |

- The drivers sent 385,000 commits a second, not 400,000. In six copies the median commit waited for seconds, and in all ten the median read waited 16 s or more. A driver has connections for requests of 100 ms, and falls behind for good when they take longer.
- Subscribers on starved relays gave up on each login and tried again, from before any fault. The longest waits of "its gateways' clients" are theirs.
- The cluster used 142.9 cores. One copy with as many clients to a gateway used 14.2 at `ed8b623a`, at a p99 of 162 ms. That is 10.1 times, for 96% of the commits and on a later build. Against one copy on three gateways, it is 14.4 times.
- The cut came 39 s later than planned, so nine drivers had stopped timing when the zone returned.
- A five-second test of each machine's speed did not foretell which would lose time to other guests.

The worst of 12 and 24 s in the second run has the same look. About 95 views were behind at a time, which is one subscriber loop's share, and so one relay's.

## Decisions

- **Relays, and not several drivers for a copy.** One process keeps the only clock and the history, and other machines hold the sockets. The price is the relay's round trip in every figure, so the report gives it.
- **Owners go by shard, and not by a hash of the view's name.** A store's updates for an owner then travel together. Big answers and views with many clients are still mirrored where they are asked for.
- **A view's shard depends on its name and its sources.** That is safe because a tombstone only matters to a view over the same sources.
- **Each circle logs moments of its own**, and not one entry that says which sources belong together. No format changed, but ten copies log about 250 moments a second.

## Wrong guesses

- *Sending the catalog in pieces is enough for the controller.* Encoding it was the cost.
- *Two cores are enough for a relay.*
- *Slow commits are the sources' doing.* They answered in 30 ms. The wait was in the driver.
- *Gateways batch commits.* With 48 gateways and 30 sources nearly every commit went alone.

## What to look at next

- Moments take 38 ms at the median among 30 sources, and 16 among six. The controller's loop also plans, so they may need a loop of their own.
- The driver's pools of connections should grow with the time that requests take, and its subscribers should wait longer after each failed login.
- Gateways use half of all cores. On machines that carry more packets, fewer of them would batch better.
