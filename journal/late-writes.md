# Writes that landed after their error

## The problem

A write that was answered `40003` could overwrite later, acknowledged writes: its request sat in a cut link or a paused
gateway, and the primary ran it whenever it came. A catalog change had no receipt at all, so one that was sent again after
a failover was applied again, and could undo a `REVOKE` or a `DROP` made in between.

The simulator had seen neither, because its clients called the writer directly, never gave up, and no fault lasted over
2.5 s. We first gave it the gateway's real sessions over a simulated socket, clients with timeouts, and links held up for
as long as 8 s. On the unfixed code, of seeds 1 to 60:

| what it found | seeds |
| --- | --- |
| a write landed after a later one, having been answered `40003` | 23, 24, 35, 39 |
| the same, more than 2 s after its connection broke | 4, 44, 50 |
| a dropped view was listed again | 10, 48 |
| a `DROP ROLE` that had committed was answered `42704` | 37 |

Seed 35 needed no long fault: a timeout of 3 ms, and the very next write overtook it. 13,410 statements through 9 real
failovers had missed the catalog's window, which the simulator found in 6 s.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Log a fence before answering `40003` | The gateway that must answer is the one that can't reach the log. |
| A deadline by the wall clock in each request | Safety would rest on clocks that agree, and they jump. |
| A deadline in each request, on an estimate of the leader's clock | The estimate drifts over a long session, and an `UPDATE` that takes 20 s needs renewals anyway. |
| Let later writes carry what they must follow | They come through other gateways, from clients that know nothing. |
| **A lease for the session, renewed by echoing the leader's own clock** | Nothing is estimated, and a request carries no time. |

## What we had wrong at first

- **Reviving a lease.** The first design sent a commit again after any outage, as long as the client's socket was still
  open. But when a gateway's whole machine is cut off, the client's close is held up along with everything else, and the
  commit can win that race. So a commit that has been out of touch for a whole lease is only asked about. The price: an outage of
  1.8 to 10 s used to cost the commits in flight only time, and now those that had not landed get `57P03`.
  One failover takes 0.2 to 0.7 s.
- **`channelInactive` is too late.** A gateway that wakes reads a statement and its client's close in one turn, and Netty
  reports the close after that turn's tasks. The session now listens to the close itself, and commits are sent from a task.
- **Renewals can be stuck behind the commit that needs them.** The primary stops reading a writer whose big requests wait
  for the lane, and the lane may be held by that writer's own commit. It reads on while a commit waits for the lease.
- **A repeat that waited for its barrier could not be taken back.** It was in none of the lists that a cancel searched.
- **An error after the commit.** A timeout while the rows of a `RETURNING` were being sent gave `57014`, which promises a
  rollback. It is `40003` now.

## Ids

An id is asked for before the transaction has named a source. Registering it with the controller would put the controller
in the path of commits, so gateways count within a series and the logs are asked afterwards. Asking only the logs would
abort every open transaction that anyone asked about, so its gateway is asked first. What is left: while that gateway is
lost, one source without a quorum keeps the answer at `in progress`, even if the transaction never touched it.

## Lag across an outage

Each controller voter set its monotonic clock from every moment that it applied, even an old one. So the clock lost the
outage, not only when all three restarted but also when two were paused and woke to find the last moments waiting: 25 s
behind read as 4.4 to 5.0 s. The voters now pass the clock among themselves, and only move it forward. The wall clocks
bridge the gap only when no voter has kept it, since one wild jump would otherwise age every view's history at once.

## What the lease costs

Nothing that we could measure. At scale 0.1, asked for 70,000 commits a second on a fresh 32-core machine, three runs each averaged 43,000,
72,000 and 67,000 without it, and 63,000, 80,000 and 83,000 with it. These are 12 seconds of a warm-up that was working off a backlog, so they are noisy.
On another machine the rate with the lease has stuck near 37,000 in some runs, and we have not found why.
