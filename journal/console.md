# Watching 1,000 nodes from any gateway

The console and `/metrics` must show every node and every view, from whichever gateway an operator opens, and no node may
talk to every other. `freshet status` asked each node directly, and only gateways served any metrics.

## Where the nodes report

| option | connections of the busiest node, at 1,000 nodes | why not |
| --- | --- | --- |
| each gateway asks each node | 1,000 | It is what the rule forbids. |
| each node serves `/metrics` | 1,000, in Prometheus | Every node needs a port, a password and a certificate, and the console still has nothing. |
| each node reports to the controller's leader | 1,000 | The roll would go blank in an election, and the leader also takes the moments. |
| **each node reports to one of the controller's voters** | about 333 | |

Only the last was built. The counts are arithmetic. With one voter paused for 8 s, only that voter showed as silent: the
others moved on within the 4 s that count as silence.

A heartbeat carries every gauge and counter of its node, so a new meter needs no new message. The first version also
carried 120 gauges for each timer, because Micrometer registers a histogram's buckets as gauges. `promtool check metrics`
found it, and is now part of the tests.

## A replica's lag

Head minus replayed position is wrong when the two are read a second apart: at 20,000 commits a second a perfect replica
would seem 20,000 behind. The gateway keeps the heads of the last five minutes, and asks how long the head had been past
the replica when the replica reported. With 30 s of lag injected it showed 29.9 s, and 0 ms for the healthy replicas.

## Sampling

Samples exactly a second apart can keep step with moments 40 ms apart, and then see only one part of their cycle. Each sample now comes up to 100 ms late, at random.

Lags are kept for each view, 7 MB for 6,000 views, where a median and a worst would have taken nothing. Without that, a
role's chart would show other roles' views stalling.

## The page

It is sent whole each second, rather than as differences. At 6,000 views that is 633 kB, and 42 kB compressed, so a
second protocol would save little. Tables draw only the rows in sight. There is no framework and no build step: 60 lines
make elements from text, and a content security policy that forbids parsing markup keeps it that way.
[Another entry](runs-of-features.md#the-console-with-6000-views-and-1000-nodes) has the timings.

A browser opens six connections to a host. Four streams for the demo's board and one for the picked view would leave a
second window none, so the board polls.

## The demo's buttons

The failures need the load's own state and signals to processes, and the gateway must not know Lumen. A second web server
in the demo would have needed its own login and its own origin. So the demo links to each gateway as a tool, and sends a
description of its panels and buttons. A gateway takes that link only where faults are allowed.
