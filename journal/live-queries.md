# Live pages for 100,000 watchers

## The problem

A dispatcher's board is a top 50 of the rows that this dispatcher may see, several times over. A subscription could only filter one view, so a board needed a server in between. The goal
was 100,000 such queries with 5,000 distinct filters, five to a connection, while 5,000 rows change a second.

## The limit, counted first

| work | a second | each | cores |
| --- | --- | --- | --- |
| Route old and new rows, on two owners | 20,000 | 0.5 µs | 0.01 |
| Change a window and encode its difference, on two gateways | about 8,000 | 3 µs | 0.02 |
| Write to a socket: 20 watchers of each changed page, less what shares a step | about 70,000 | 10 to 20 µs on loopback | 0.7 to 1.4 |

So only the writes matter, as long as nothing is done for a query that has not changed. Anything done for each query at each step would be 2.5 million times a second, and anything for each distinct query 125,000 times.
In time, a row can't be quicker than its commit, half of the 40 ms between moments, and one step.

## Where the queries run

| Option | Why or why not |
| --- | --- |
| A hidden materialized view for each | 5,000 catalog changes, fills and leases, for things that last as long as a tab. |
| A dataflow for each, in the gateway | It would take joins too. But an entitlement's semi-join needs the whole view as its input, for each person. |
| Windows inside the mirror's topics | Resuming comes free. But several views at one moment need a layer above anyway, and owners of 0.4.1 couldn't serve it. |
| **A layer above the mirror** | Chosen. A subquery's rows become constants of the outer filter, so it is indexed and shared like any other. |

None of the others was built. What decided was that resuming, a change of entitlement and a slow reader all turn out to be one thing: the difference between two answers that never change. So there is no queue for a client, and no merging code.

## What was wrong on the way

- **I took it that all views step through the same moments.** Groups skip moments as they please, and stop together only at those that a transaction asks for. So a clock uses a view's own versions where it can, and otherwise asks the controller, at
  most ten times a second, since each such moment costs every group a step.
- **An error can leak.** If a row is taken from a person in the step in which it starts to fail their filter, the old series fails with that row's value in its message. So a series never passes an error on. The board reads again at its own moment, under the entitlement of that moment.
- **A frontier can leak.** With the entitlement in one source and the rows in another, a client could pair an old position of the first with a new one of the second, and be sent present rows as removals. The controller must know such a frontier.
- **Reading what a series had skipped made the gateway collapse.** At first a board moved on twice and then read the answer at its target, which can't starve. With 10,000 queries over 200,000 rows all were current in 9.5 s. With 25,000 over 500,000, on a machine at a load of 87,
  1,422 of 5,000 connections had nothing after three minutes. Series skip when the gateway is late, a box's read is a scan, and while it ran the board's other series forgot the target too: 7,282 reads on one gateway. Now a board keeps what it has found, and reads only
  if a subquery outruns it. The same run then took 11.2 s, though on a calmer machine, so the two changes' own shares are not known. For the same reason `/live` answers a resume with whole answers rather than reads.
- **Logins derived one password's key a thousand times**, since all came before the first was remembered. That is my reading of 2 cores on the threads for heavy work while 2,000 connected. They took 0.07 once each looked again before it began.
- **A window that compared every row on each change** cost three misses of the cache a row. It now searches and copies, boards share one lookup in a series, and `/live` writes past the HTTP encoder without chunks. These came together, on a busy machine: the live
  loops went from 23 to 17 µs an event, and the clients' loops from 37 to 35.

## Not built

Joins and aggregates in a live query; an index for geometric boxes (`<@`); adding a query to a running connection, which now costs its other queries a whole answer each; every step of a live query.

## Where the time goes

`freshet bench-boards --queries 25000 --seconds 20 --workers 2` at `97202f80`, once, on a 32-core machine that other builds shared. The two gateways were not pinned. All 74,880 answers that were checked were right.
The row of 100,000 has not been run.

| phase, in ms | half | 90% | 99% | least |
| --- | --- | --- | --- | --- |
| From a commit's being due to its acknowledgement | 5 | 7 | 15 | |
| From the moment to the event's encoding | 19 | 26 | 43 | |
| From its being due to its row on a screen | 46 | 62 | 80 | 25 and 45: the commit, and the wait for a moment |

The longest was 946 ms. That is probably no delay: a row that changed beyond a page, and came into it when another left, is timed from its own change.

| the gateways' threads | cores at 17,700 events a second | cores while connecting, for 11.2 s |
| --- | --- | --- |
| Clients' loops, in the kernel | 0.33 | 0.15 |
| Clients' loops, computing | 0.29 | 1.12 |
| Live loops | 0.34 | 0.34 |
| Mirrors | 0.22 | 0.57 |
| Shared scans for first answers | | 5.15 |
| Compilers, collectors, the writer's session and the rest | 0.33 | 2.4 |
| All | 1.51 | 9.7 |

The writes alone take 0.33, so the gateways are at 4.6 times their limit. No loop is near full. Connecting is mostly scans, which run back to back for as long as boxes and prefixes keep arriving: each searches the regions for all 500,000 rows, at about 1 µs a search.
