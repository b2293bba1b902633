# A zone that is lost, and returns

## The problem

At [ten times Lumen](ten-times-lumen.md), cutting off a zone put views 16 to 20 s behind, and its gateways' clients 62 s. When the cut healed, the controller stalled for up to 5.6 s and changed leaders four times.
The goals are 2 s and 5 s. Leaders and leases had moved within 1.5 s, so the time went elsewhere.

## What the logs showed

Gateways 3, 6, 9 and so on were lost. The client loops of gateway 4 then stalled for up to 2.3 s, and those of gateway 5 three seconds later. After a gap, 7 and 8 did the same.
So a crowd went along the list. It overloaded each gateway until that one's own subscribers left too, and it waited 15 s at each dead one.

| cause | change |
| --- | --- |
| A quiet stream has a line each second, and clients leave after 1.5 s. So any failover of half a second sent clients away from healthy gateways. | A gateway that hears the controller repeats the last frontier itself, once. |
| The driver's 1.5 s of silence began only when a connection had been made. | They count from the start of the attempt, as the promise says. Earlier figures for lost machines lack this. |
| Each subscriber that waited to resume had the controller scan its log of moments, building a map for each entry. | A search by halves, and one question at a time from each gateway. |
| A new leader sorted all workers' checkpoints again for each worker's first report. | It sorts them when they are next needed. |
| A gateway admitted four clients in each turn of a loop, however long the turns were. They timed out in its queue. | It makes up for long turns, with up to 16. |

The first four came together. With two copies, reconnections fell to about 5,200 a copy, of which 4,000 were needed. One copy of the ten had had 34,558. What each change gains alone was not measured.

A subscriber that *came to* a cut-off gateway never got the silence that lets it leave: the start of its stream came after 1 s, and a notice each second after that. It now gets one notice and then the silence.
That may be what once kept a subscriber for 6.3 s, which was not reproduced. Afterwards, six faults among five gateways cost their clients 1.8 s at worst.

## The runs

Two copies on 21 virtual machines, with a third of them cut off for 45 s. There was one run of each, on different processors, and no answer was wrong. Times are the worst, in seconds.

| history for returning gateways | the loss | its gateways' clients | the return |
| --- | --- | --- | --- |
| As fast as they take it | 1.6 | 4.8 | **5.1** |
| In turns, for half of the leader's loop (`89f26618`) | **2.4** | **8.4** | **15.5** |
| **One piece at a time, with a rest as long as its round trip** (`9bef055e`), and quicker admissions | **2.3** | **8.9** | 0.9 for voters, replicas and workers; 1.6 for gateways |

The last run let the gateways return 30 s after the rest, to tell the two apart, so it is an easier test. One of its surviving gateways lost half of its time to other guests. The second run's machines were slower than the first's:
before the cut, its p99 was 232 ms against 152.

While the second run was behind, the shard leaders' loops were 25 to 50% busy. Their machines sent 65 MB a second, three times the usual, and syncs took 200 to 330 ms, so two leaders took themselves for sick.
We infer that the machines' links were the limit. A round trip feels that, and a share of the loop does not.

Counting bytes by link showed one more cause. After the return, a shard sent up to 29 MB a second to gateways that had never left. A returning gateway's links come back in any order, and its code gave its calls to the first gateway that answered,
which then fetched their views. Stand-ins now wait 10 s in that case. Calls also no longer go back to an owner that is still catching up. The first of these has not been timed.

## At ten copies

[The run](ten-times-lumen.md#the-third-run-of-ten-copies) still missed both goals. The controller kept its leader through the cut and the return, and its longest stall was 0.46 s.

## Telling clients where to go

A client that picks its next gateway at random meets a second dead one two times in five, with six gateways in three zones, and then waits 5 s for its login.

| option | why, or why not |
| --- | --- |
| Race two gateways after 1 s of silence | It needs a line every 0.4 s for every quiet subscriber, and doubles the logins just when they are dearest. Not built. |
| A catalog that clients query | One more round trip for each of 100,000, and every client would have to sort and shuffle it alike. |
| **A list at login, already in the order to try** | Chosen. It costs no round trip, and a client needs no notion of zones. It is as old as the connection, so clients keep their own addresses behind it. |

`timed/lost-zones-clients-meet-another-dead-gateway.py` pauses every node of one zone. Its 60 clients, who each knew one address, were current after 2.3 s over SQL and HTTP, and 2.4 s with the JavaScript package. That is one run on one busy machine, with next to no load.

## Wrong guesses

- *A stall in forwarding holds the clients.* They were waiting for TCP.
- *Replays fill the leader's loop.* Rationing the loop did not help.
- *Leaving a silent connection sooner can only help.* A client machine that is short of CPU never finishes a login in 1.5 s, and tries for ever. One copy reconnected 600,000 times.

## What is left

- A returning gateway still fetches, unpaced, the views of subscribers that have long gone.
- Voters and replicas catch up at 20 to 40 MB a second each, whatever else needs the link.
- All of a lost gateway's clients try the same neighbour first. Those that then time out twice meet a dead gateway, which makes 8 s.
