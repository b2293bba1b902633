# Gateways under strain

Two trials on real processes each found a cost that grew as a gateway fell behind. Simulations had shown neither, since computing takes them no time.

## Too few cores

`timed/gateway-short-of-cores-falls-behind.py` has 12,000 subscribers who each get every step, which takes 3.7 cores, and then leaves both gateways one core for 20 s. We expected it to pass, since a client's loop that is late writes
all that has gathered at once. But views were 7.7 s behind, also one that had a single subscriber. Only a view on the other mirror loop stayed at 1.2 s. So it was the mirror's loop that fell behind: it offered each step to each subscriber whatever happened, and shared
its core with twelve loops that always had work.

| option | why, or why not |
| --- | --- |
| Merge sooner in each mailbox | That is still work for each subscriber at each step, and more of it. |
| Go by how many readers have not taken their last update | A few clients on bad networks would slow everybody. |
| Go by the machine's load | It says nothing of a container's quota, or of one loop that is full on an idle machine. |
| The slow lane | It tests every filter on every row. |
| **A budget of the loop's own time for handing steps out** | Chosen (`FanOut`). Past a quarter, each topic keeps its changes, and sends their sum once the debt is paid. Time by the clock counts the wait for a core too. |

The worst was then 1.65 s, and 0.07 s from two seconds after the cores came back. Each figure is one run, on different hosts of 32 cores. Live queries and `every_step` are never held. A gateway that only forwards has no such budget, and relies on its links' filling up.

## Eight gateways

`bench-boards --queries 25000 --gateways 8` had not become current after 150 s, where two gateways take 7 s. An owner that pauses for a quarter of a second loses its calls to the other, and while thousands connect, one does. Each of the
3,000 calls then resumed by itself, reading every change since its last line. For a quiet one that is 5 s, or 50,000 rows, and a box had to add them all up before it filtered them. That took six cores, so the other owner paused too, and the calls came back.
The same would have met the plain subscribers of any lost gateway.

We first suspected the owner's pass over all streams at each send. It took under a hundredth of the gateway's time.

Now those who resume together share one pass, which deals rows by key and region (`Resumptions`). History lists its newest step first, so a later frontier's changes are the start of an earlier one's.

| 25,000 queries, one run each | two gateways | eight |
| --- | --- | --- |
| All current after, s | 7.4 | 15.2, with eight moves of up to 3,126 calls, on a busy host |
| From being due to the screen, p50 and p99 ms | 39, 65 | 42, 71 |
| From the shard to gateways, kB/s by `ss` | 1,027 | 1,037 |
| Between gateways, kB/s | 0 | 2,588 |
| Gateways' cores | 1.2 | 2.6 |

Not built: moving a quiet call's place forward with its view's progress, which would make the pass a tenth as long.
