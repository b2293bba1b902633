# Room in the heap

## The problem

Beside a transaction of a million rows, views were 0.8 s behind, and every role had pauses of 100 to 250 ms. Its usual ones take 3 to 30. The nodes' collection logs showed one thing that the long pauses had in common: the heap was bigger after them than before.

| node | the heap grew by, MB | pause, ms |
| --- | --- | --- |
| worker | 108 | 257 |
| gateway | 71 | 151 |
| a source's primary | 32 | 69 |
| store | 20 | 42 |

That is 2.2 ms for each megabyte, whatever the role or the number of the collector's threads. A small program that only touches memory gave the reason. This virtual machine reports free pages to its host, which takes them away.
A huge page then costs 4.4 ms at its next touch, against 0.19 for one that was freed within the last 2 s. The threads of a pause all copy into one region, so they all wait for the same page.

Our heaps [stay near their contents](small-heaps.md). Each marking shrank them to 5 or 10% free, and the mixed collections that followed had nowhere to copy to.

**Wrong guess:** that the collector's threads were kept from the cores, since Linux shares those between the nodes' sessions. We nearly put all nodes in one session. That would have taken away what protects the voters' heartbeats on a crowded machine.

## Options

| option | verdict |
| --- | --- |
| Bigger heaps from the start, touched in advance | Gigabytes for good, and 2 s of the start for each. The JVM also touches what it adds later, inside the pause. |
| Never shrink | The first big transaction would still pay, and the load's peak would stay. |
| Allocate and drop big arrays to touch free regions | They are freed only at the end of the next pause, which then has less room than before. |
| No huge pages | The faults would be side by side, but other threads took 15% more CPU without them. |
| Have the controller announce a big transaction to every node | It would do nothing for a catch-up, a fill or a followed database. |
| **Room for 3 s of the recent growth, which other threads touch** | `HeapGrowth` says how much, `FreeRatios` has the next marking leave it, and `HeapPages` asks Linux for the pages. |

With room, a marking can also wait until half of it is used, where replicas had marked three times a second. And a heap over 45% of its limit no longer marks without a break: a primary with 1.3 GB had done so from its third big statement on. That now begins at 70%.

## By itself

A program with a voter's options, 640 MB live and one thread, which for 6 s allocates 800 MB a second and keeps 80. Two runs of each, at the same time on a busy machine.

| | the thread was late: at worst, on average, ms | the heap at the end, MB | CPU, s |
| --- | --- | --- | --- |
| before | 106, 2.8; 81, 2.5 | 1,368; 1,376 | 9.0; 9.0 |
| after | 34, 0.2; 11, 0.1 | 1,736; 1,760 | 10.3; 10.3 |

## Under Lumen

Beside a `COPY` of a million rows, the collectors fell from 3.4 cores to 2.2. The longest pause of a worker fell from 257 ms to 102.
Touching the pages took 12 CPU seconds, so it saves no CPU: it takes the wait out of the pauses. The nodes ended with 28.8 GB after five statements, against 23.0 after three.

Gateways still paused for up to 161 ms. They grow too slowly to have been given room, and a mixed collection copies up to a tenth of the old generation whatever the growth. So the room is now that tenth and 2 s of growth, from 12 MB a second on.
What that adds to a steady cluster's memory was not measured. [The whole runs](big-transactions-on-a-full-machine.md) have the rest.
