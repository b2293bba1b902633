# One budget for catching up

**The problem.** When [a zone returned](lost-zone.md), each of its voters and replicas fetched 20 to 40 MB a second, whatever else needed the link. The machines that served them sent three times their usual, and their syncs took 200 to 330 ms.

| Option | |
| --- | --- |
| Each node gets a fixed share of its machine's budget | No message is needed, but a lone voter with an empty disk would get a tenth. |
| Rest for as long as the last piece took, as gateways do | It follows the link's speed, but replicas are pushed to, and have no round trip to time. Nor does it add up over a machine. |
| A file that a machine's nodes share | Nodes share no folder, and the simulator has none to give them. |
| **One node keeps the sending machine's account** | Chosen. A call on the same machine for each 256 KB or more. |

A plain rate would keep a node behind for good once writers outran it. So a log's pieces are charged only for what they gain on its end. `CatchUpBudgetTest` shows both: two senders share one budget, and their receivers draw level with faster writers.
Our first form freed only one piece after each wait, however much had been written during it, and failed that test.

**What it gains is not known.** The simulator's links have no capacity, and on one machine the budget doesn't apply. The default of 64 MB a second is a guess: about half of a gigabit link. The machines of the lost zone were already in trouble at 65, so try 20 on such as those.
