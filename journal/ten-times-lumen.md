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
