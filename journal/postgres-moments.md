# Real moments of PostgreSQL clusters

## The problem

A frontier must never hold a commit B without a commit A that was acknowledged before B was sent. A built-in source knows
what it has acknowledged. PostgreSQL doesn't say, may not be modified, and by default may have nothing installed.

The experiment that came before any code read the insert positions, then the flush positions, and accepted the first readings if
no commit lay between the two. It found no unreal cut. But it assumed that a commit is flushed before it is acknowledged, that a
position keeps its meaning, and that the server that answers is still the primary. None of the three need hold.

## The argument

Let *t* be an instant after every primary has answered round one, and before any is asked round two. Positions *L*, one for each
source, are a real moment if on each source

1. every commit at or before *L* was sent before *t*, and
2. every commit acknowledged before *t* is at or before *L*.

Then if B is in the cut it was sent before *t*, so A was acknowledged before *t*, and is in the cut.

**Round one** reads the insert position, *L*. Whatever is at or before it was in the log before *t*, which gives 1.

**Round two** takes a snapshot, and then reads the insert position again, *I*. A backend leaves the set of running transactions
before it answers its client. So a commit that was acknowledged before *t* has ended in that snapshot, and its record is at or
before *I*. Decoding gives each commit's position and transaction id. Once it has reached *I*, 2 holds if no commit in (*L*, *I*]
has ended in the snapshot. Commits that touch no published table are never decoded, and don't count.

If one has ended, *I* is still a moment of that source alone, since any prefix of one log is. So a view over one source never starves.

| What could go wrong | Why it doesn't |
| --- | --- |
| **Asynchronous commit** acknowledges before the flush. Any session may turn it on, and the log doesn't record that. | The argument doesn't use the flush. We had meant to refuse `synchronous_commit = off` by name, which can't be checked. |
| **A synchronous standby** makes commits end late, and out of the log's order. | The cut is a prefix of the log, not a snapshot. It may hold a commit that has not ended, which 1 allows. A commit that is waiting doesn't spoil the attempt, so these servers succeed more often. |
| **A crash** loses the unflushed end of the log, and gives those positions to later commits, on the same timeline. | Readings count only once the same connection has seen the flush reach *I*. A crash would have closed it. |
| **A deposed primary** answers honestly while the promoted standby acknowledges commits. | After the readings have arrived, the decoded server is asked for its timeline, which must be theirs. So it had not been promoted at *t*. Other listed standbys that answer are asked too. |
| **A promotion** forks the log, and a stream crosses to the new timeline without a word. | Each batch is appended only after its server has named its timeline, so the log is always a prefix of one known history. A later timeline must fork at or after the head. |
| **Two attempts overlap**, and the earlier instant gets the later position, so that two frontiers are not ordered. | Of attempts that overlap on a source, only the first to be read twice counts. |
| **Two sources read one log** at different instants, and a commit in between has not ended. | For each, any commit up to the furthest first reading of that database counts as ended. |
| **The hold** is missing, late or expired. | Nothing above mentions it. |

What remains is a promotion of a server that Freshet can't see, while the old primary and its standby both keep answering. No
reader of those two could tell, so the manual asks for fencing.

The price of reading *I* is that it may not be flushed: an open transaction's records can stay in memory for 15 s. After 10 ms the
probe commits an empty logical message, which flushes them. If no transaction has ended it waits 450 ms, which is longer than
PostgreSQL takes over its own records. Otherwise each message would cause a record of running transactions, that record another
message, and an idle primary would never be idle.

## Can the tests fail?

`CaptureSimulationTest` runs the real controller, probe and capture nodes against a model of PostgreSQL, and judges every logged
moment by when each commit was sent and ended. It also breaks four rules, one at a time, and requires an unreal moment from each:
sampling once, using the flush position in round two (the first experiment's rule), not waiting for the flush, and not asking for
the timeline. All four are caught.

`PostgresMomentsTest` does the same on three real clusters, with a writer that steps through them in turn. With a merely sampled cut
(`testing/checker/mutations/real-moments.patch`, and one try for each moment) both of its reading-twice cases failed within the writer's first
30 steps, on rows such as a = 11, b = 12, c = 11.

## Where the probe runs

In the controller, not in the capture node that has the other connections. Reading twice succeeds only if no commit both starts and
ends between the rounds, and a hop through another process would add to that time twice, and to every hold. We did not build the other.

A verdict takes a replay and a round of the capture log, which is too long to wait for before trying again. But a flush position beyond
*L* in round two foretells failure well, so such an attempt is given up at once and repeated, up to 12 times, provided that it held nobody.

## The hold

The experiment's hold had no expiry. Options for one:

- **Writers wait with a timeout.** That needs an exception block in the trigger, and so a subtransaction in every commit. Not built.
- **The holder's session ends itself**, by `lock_timeout` and `idle_in_transaction_session_timeout`. Writers pay nothing for it. Each
  request is one simple-protocol message, because the idle timer starts only when a request is complete. We chose this.

The trigger's `WHEN` clause sets a transaction-local flag, so a million-row transaction queues one event and holds the shared lock only
while it commits. [Another entry](runs-over-postgres.md) has what it costs.

A wrong guess: that a hold at every moment would be as cheap as in the first experiment, which cost 6%. On separate machines, at 20,000 commits
a second, the holds ran back to back. A third of the busiest primary's sessions were waiting for the lock, and the backlog made each hold
take longer to drain. The next hold now waits five times as long as the last took. The controller decides that, not each probe, or the sources
would be held at different times and never all at once.

| Lumen on separate machines, one run each | commits a second | commit p99 | freshness: median, p99 |
| --- | --- | --- | --- |
| a hold at every moment, 300 connections in all | 15,600 | 34 s | 150, 369 ms |
| the same, 256 connections to each primary | 17,000 to 19,000 | 12 s and rising | 140, 200 to 330 ms |
| with the rest | 20,040 | 38 ms | 205, 501 ms |

### What it costs

The goal was under 5% of a primary's throughput. With one-row transactions the hold cost about 13%, until [its trigger was armed only for a hold](#arming-the-trigger).

A wrong guess: that the cost was the time for which commits are held, up to a sixth. So the rest went from 5 times the hold to 40, with unheld attempts in between for
the views over one source, and the advisory lock became a table's, whose weak form needs no shared memory. On one machine that changed nothing. It should help
across a network, where a hold lasts longer, but that was not measured.

| `scripts/postgres-cost`, 32 cores, three runs each | following costs | the hold costs further |
| --- | --- | --- |
| before (`1a5ff21`) | 11.4, 9.1, 10.5% | 12.4, 19.3, 12.9% |
| after (`9316ddf`) | 13.6, 8.8, 9.5% | 11.9, 13.4, 14.5% |

Switching its parts off under load showed why. Over six alternating rounds on a machine with other work, the primaries made 82,400 commits a second with neither, 72,800 with the trigger
alone, and 74,600 with the trigger and the holds. By `pg_stat_user_functions`, writers spent 1.4% of their time in the trigger, waiting included. The cost is processor time, in
setting the trigger off. A loop inside one session had put that at 5 µs, which misled too.

| The trigger, with no Freshet; six runs on a noisy host | costs: median (range) | and a bulk `UPDATE` takes |
| --- | --- | --- |
| as it is: a condition that queues it once, and the lock | 13% (9 to 17) | 1.3 times as long |
| no condition, so it runs for every row | 10% (-1 to 14) | 3.1 times |
| no condition, and a function that does nothing | 4% (-7 to 10) | |

One run of Lumen at 20,000 commits a second with the new hold, on one machine at a load of 50, had nothing wrong, and a freshness of 112 ms, 413 at p99. Its commits fell
4 s behind while it warmed up, and took two minutes to catch up. [The warm-up](postgres-speed.md#the-warm-up) explains that.

An empty deferred trigger takes about the whole allowance, so the condition stayed. Locking the user's tables in `SHARE` mode needs no trigger, but waits for every open
transaction and every vacuum, and was not built. The cost of following without the hold was not brought down, nor split between the standby's decoding and the probe.

The table's lock stayed for other reasons: any role can take an advisory lock, and so could stop every commit.

### Arming the trigger

The wrong guess above was that every transaction must set the trigger off. Safety never rests on the hold, so it is enough that nearly all those do which commit during one. A condition needs a flag
that any writer can read with no snapshot, and that no writer can set: an unlogged sequence.

| One-row updates, six tables in one `pgbench` run, no `fsync` | each takes |
| --- | --- |
| no trigger | 95 µs |
| queued once in every transaction, as before | 121 |
| **only while a sequence is armed, and then once** | 100 |
| the same, for every row | 98 |
| a condition that is `false` | 98 |
| a statement's trigger on the same sequence, which can't wait at the commit | 100 |

The sequence is armed 10 ms before a hold. A transaction that last wrote before that slips through, so a hold that fails leaves it armed for a minute: such a workload pays the old price, which is a smaller share of its longer transactions.
The price of arming is that "cannot ALTER TABLE because it has pending trigger events" now comes sometimes, where it came always.

| `scripts/postgres-cost` at `af1402c`, 32 cores | following costs | the hold costs further |
| --- | --- | --- |
| three runs, the first on a busy host | 6.6, 6.4, 10.5% | -8.6, 2.5, 3.1% |

Reading the code for this found a second fault. Each pace had its own rest, and only a hold that was answered in time began one. A hold that took over 8 ms was abandoned, taken again at the next tick, and moved its source to
another pace. So under load, just when holds are slow, they could run back to back. Now all sources take one turn, a failed turn rests too, and none is taken while reading twice succeeds. The longest rest went from 400 to 300 ms,
since it is most of a distant view's p99.

## A slow source

Attempts had two paces, prompt (8 ms) and slow (400 ms). A hold waits for the commits in progress, so healthy PostgreSQL sources are
often not prompt, and one distant source would have had them all held until their holds expired. There is now a pace between the two, of
60 ms, with attempts of its own.
