# Limits that hold for many clients at once

Each query had a limit of an eighth of the heap, and each value one of 64 MB. Reading the code showed the gaps: nine such
queries at once, a thousand such values in one batch, or 16 million characters of one-character tokens. We then tried
about thirty kinds of greed on a cluster with 490 MB gateways and 294 MB voters. `LimitsTest` keeps a sample of them.

## Memory

| where | options | choice |
| --- | --- | --- |
| a gateway's sessions | Queue heavy statements, or refuse them. | One shared budget, which refuses at once. A queue would make a session wait for another's idle cursor. Claims under 256 KiB bypass it, so small clients never fail or contend. |
| expressions | Make an oversized value an error of its row, look at the heap's free space, or count big buffers as they grow. | Count. An error that depends on the batch can't be a row's value, because its retraction might come in another batch and succeed. Free space is known only after a collection. |

What the trials found after that:

- Seven open transactions, each with a 15 MB row, killed the primary. It counted their workspaces, but not the requests
  waiting to run. It now stops reading while those exceed a thirty-second of its heap, and open transactions share a quarter.
- Eight concurrent transactions all seemed to pass a limit that fits seven. The eighth had been refused, but its
  statement was answered as done, and the error was kept for its next call. The refusal is now that statement's error.
- Sixty clients that each read a 30 MB view under another filter killed a gateway: the mirror built each answer before
  anything counted it. Such queries now take turns, and their answers are claimed.
- One view of 500 MB killed two of a shard's three voters. The leader now refuses a fill that won't fit, before it is logged.
- When several queries grow together, all of them can be refused where one would have fitted. We left that.

## Slowing writers down

A view that can't keep up used to fall behind until the log ran out. But writers must not notice a lagging replica, a dead
worker or one big transaction, so lag alone is the wrong signal. The worker that holds the lease decides: it reports
being overrun when its lag is 2 s more than its longest single step and its waits for replicas explain.

Stopping writers while the flag is up would stall them for as long as the backlog lasts. Halving their rate every few
seconds overshoots, since lag goes on growing until the old, dense moments are worked off. Neither was built. Instead a
gateway knows how many rows it had committed at each time, so the view's lag tells it how many rows a second the view gets through,
and it admits 80% of that. If the flag is raised by mistake during a catch-up, that rate is above the writers' own, and doesn't bind.

One writer, and a view that joins each new row to a table of weights, on a 32-core machine at a load of 60 to 100:

| version | overload | flagged after | slowed after | then |
| --- | --- | --- | --- | --- |
| compares the least lag of 2 s windows, and needs two steps to measure by | about 7 times | 18 s | 36 s | 48 commits a second, from 450 |
| goes by steps, and cuts the rate by a fifth each tick until it has a measure | about 5 times | 14 s | 16 s | 70 to 80; lag peaked at 61 s, and was 37 s after 100 s |

The delay is the length of two steps, which grow with the overload, because a late run leaps over 16 moments at once. The slow
recovery is why writers now get 50% while the view is over 10 s behind.

One view that is simply too slow holds back every writer of its sources. That is the point, but it is also a way for one
view to harm its neighbours, so `gateway.throttle=off` exists.

## Two suspicions

**`INSERT ... SELECT` is bounded by its query, and not by the disk.** On a plan of 4 GB, 2 million rows of `generate_series` gave `54000` at the query's 25 MB, and a table of 96 MB gave it at the primary's 25 MB,
whichever source it went to. The same rows went in from a view, and in ten statements. The manual had the primary's limit, but not that either applies to an insert, nor that a set is computed whole. It says so now.
Streaming such queries was not tried.

**Rows of nearly 16 MiB can cost a busy source its primary.** One had got "was lost twice while it had this request". At a load of about 85 on 32 cores, 35 inserts and deletes of such a row all succeeded,
beside 1,742 small ones, and the slowest took 3.4 s. But the source had at least three elections in those 65 s, and none in the 15 s before. Once the primary's loop had been held up for 407 ms. What held it was not found.
Two such elections during one request would give that `57P03`, with nothing committed.
