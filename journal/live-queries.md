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

Joins and aggregates in a live query; adding a query to a running connection, which now costs its other queries a whole answer each; every step of a live query.

## Where the time goes

`freshet bench-boards --workers 2 --seconds 30` at `296d5f94`, three times for each size, on a 32-core AMD EPYC that ran nothing else. For 25,000 it had `--queries 25000 --cores 2`, so the two gateways had four cores.
Cells are the range of the runs. All 1.4 million answers that were checked were right.

| | 25,000 queries | 100,000 | least |
| --- | --- | --- | --- |
| All current after, s | 12.6 to 15.2 | 11.0 to 12.6 | |
| Commit, from its being due, p50 and p99 ms | 4; 33 to 40 | 4; 16 to 19 | |
| From the moment to the event's encoding, p50 and p99 | 16 to 17; 48 to 54 | 18 to 20; 40 to 42 | |
| From being due to the row on a screen, p50 | 41 | 42 to 45 | 24: the commit, and half the wait for a moment |
| The same, p90 | 58 to 59 | 59 to 62 | 40 |
| The same, p99 | 94 to 102 | 76 to 78 | about 45 |
| Events a second | 17,650 | 70,800 | |

The slowest 1% at 25,000 go with slower commits, which pass through the same four cores. The longest single figures were 0.7 to 1.0 s. I take those for no delay, but have not shown it: a row that changed beyond a page,
and came into it when another left, is timed from its own change.

| the gateways' cores | 25,000 | 100,000 | 100,000, while connecting |
| --- | --- | --- | --- |
| Clients' loops, in the kernel | 0.23 to 0.26 | 1.14 to 1.18 | 0.5 to 0.7 |
| Clients' loops, computing | 0.17 | 0.72 to 0.75 | 2.1 to 2.8 |
| Live loops | 0.20 | 0.51 to 0.54 | 0.6 to 0.7 |
| Mirrors | 0.16 to 0.17 | 0.17 to 0.21 | 0.6 to 0.7 |
| Shared scans for first answers | | | 2.6 to 3.6 |
| All, with collectors and compilers | 0.97 to 1.01 | 2.93 to 3.06 | |

At 100,000 the writes alone take 1.15 cores, so the gateways are at 2.6 times their limit, and the median is at 1.8 times its own. No loop is near full. What stands in the way is 10 µs of computing for each event on the clients' loops, and 7 on
the live loops. Neither has been profiled in the steady state. Connecting is scans and logins. The scans run back to back for as long as boxes and prefixes keep arriving, and each searches the regions for all 500,000 rows.

## Entitlements from another source

With `--entitled`, no view has both sources, so the clock asked the controller for a moment every 100 ms. That put a row on a screen after 115 ms, and 243 at p99: half a period's wait, and then 5,500 events at once on each live loop.
But the moment at which a view takes a step usually has every source, and the controller can already be asked for it by its frontier. `15ef77d9` asks for that first, and also stops a board from looking twice at one moment. The two were not timed apart.
The median became 57 ms and the p99 106, on 4.4 cores in place of 4.1, since there are 70,600 events a second in place of 57,900. Each is one run of 100,000 queries, on different hosts. Without `--entitled` that commit had 47 and 85 ms on 3.0 cores.

[Eight gateways](gateways-under-strain.md) needed more.
