# A second version of a view, in the store and the mirror

## The problem

A run that computes a big transaction before its commit needs somewhere to put the result, while another run goes on publishing the same views. The commit must then cost one ordinary step.
A prototype had shown the idea, and three faults. Its shard added each small change to four hash tables. It kept the difference on the heap. And its mirrors sorted after the switch, so that reads took 9 s after 5 million rows.

The released code had the same trouble without any fork. A view that changed by over a sixteenth of the store's heap lost its history, and every mirror fetched it whole.

## What the shard keeps

| option | verdict |
| --- | --- |
| Only the draft. Compare it with the contents at the switch. | The switch would read every row. |
| Only the difference, laid over the contents | No second copy of the small changes. But the check for negative counts, and the merge, would come after the switch. |
| The draft, and the difference as a hash table | Exact at all times. It is two more tables on the loop, and a mirror can't be sent a table that still changes. |
| **The draft, and the difference as a list of batches that another thread adds up** | Chosen. |

200 views of 20,000 rows, and steps of 6,000 changed rows with hot keys. The fork runs 8 steps behind the holder. CPU time for each row that the holder changes, from two runs on a busy machine:

| | on the loop, ns | on another thread, ns |
| --- | --- | --- |
| no fork | 556, 711 | |
| difference in a hash table | 2,047, 1,965 | |
| difference in a list | 1,326, 1,382 | 303, 310 |
| ... and the fork leaps 8 steps at a time | 1,164, 1,087 | 290, 258 |

So a fork doubles the loop's cost of a small change, where the prototype's more than tripled it. That is the floor for two tables. Of 206 MB of small changes, which each came twice, 2 to 4 MB were left in the difference.
`Fork` took 1 ms for 4 million rows (10 ms with cold code), and `Switch` 2 ms with a difference of 111 MB (8 ms cold).

The netting waits until a view has as much new as was left the last time, so its work for each row is constant. What doesn't cancel within 256 KB is taken for the big change, and is sent on.

Voters net at different times, so their lists differ. Only the sum is replicated state. The price is that after a change of leader a mirror takes the difference again from the start. A list that was a function of the log would let it go on,
but a checkpoint would have to hold the netting's state too. The seal waits for the mirrors anyway, so only a change of leader in the last few tenths of a second costs freshness.

## A switch on several shards

We thought first of a commit across shards. None is needed. From the seal on, the run's state is the real one whatever became of its forks. So each shard decides alone, and where the switch loses, the run is a standby like any other.
The one new rule is that it forgets its steps from before the seal, and that a shard may for a while be older than all the steps that it has. That used to mean a rebuild.

A dropped view was to end the fork. Taking the view out is less code, since leases do the same, and saves the other views' work.

## Files

The first form mapped each file and let the collector free it, as mirrors do. Two tests of history's files failed, and rightly: a mirror that stood still in the middle of a replay would have held gigabytes for good. The collector also has to be asked,
which is a pause on a voter. Differences now use history's own files, which are closed 20 s after their last use.

A big step counts toward `store.history_bytes` as `store.step_bytes` at most. Counted whole, it pushed out all of history, and then itself at the next step. A checkpoint leaves it out, so a voter that restarts sends a snapshot to whoever is behind it.

A fill that changes a view by more than that still costs a snapshot. Its difference is known only at the end, as a table, and a snapshot is about as small.

## The mirror

A mirror already kept a view as runs whose counts add up in any order. So a difference is one more set of runs, and the step joins two lists.

The plan was to keep a sum for each subscriber's topic as the parts come. We didn't: the difference has the view's indexes, so a topic's rows are one lookup after the switch, and writing them out costs more than finding them.
Sums would also have had to deal with topics that open late, and with filters that fail on rows that never commit. Topics that no index serves share one pass.

Long transactions and recalled steps were added up in hash tables on the loop, which for one step of 10 million rows would have stopped it for seconds. They are sets of runs now too, and the mirror has one kind of spilling less.

Readiness needed no message of its own. Parts of forks have their own window, and a mirror opens it only while it has a thread free to sort. So when all is acknowledged, at most one round of sorting is left.

## Pieces and small steps

A publisher kept 2 MB in flight, in pieces of 512 KB, and any other run's step waited behind that: about 20 ms while a view is in memory, and ten times as long once each row is a read from disk.
The leader now measures what a byte costs, and lets 20 ms' worth into the log.

## What the seeds found

With a switch every second, a subscriber that resumed from before several big steps never got its first line. The store sent a recall ahead of the view's own steps, so the view was always catching up when the recall ended,
and its next step threw the recalled sums away. It had been so before, but a recall was never long. Now the view's steps go first, and the sums are kept until the view is live.

## Where the time goes after the switch

Lumen at full load on 32 cores, whose host was busy, with timestamps in the shard and the mirror. One run each, in milliseconds from the first switch, at two gateways:

| | `UPDATE` of 1 million | `COPY` of 10 million |
| --- | --- | --- |
| The last of eight switches is applied | 65 | 79 |
| The store leaders' longest turn within a minute | 187 | 172 |
| Sent to a mirror after the switch | 867 KB | 769 KB |
| The one view with a difference of over 4 MB has its subscribers' rows | 331, 389 | 143, 116 |
| Views are live again: half / 90% / all | 408 / 683 / 695, and 422 / 703 / 786 | 1,500 / 1,800 / 1,987, and 1,355 / 1,577 / 1,837 |
| A mirror loop's longest turn | 282, 324 | 683, 669 |
| Worst freshness, and worst read, after the acknowledgement | 1,376 and 814 | 2,629 and 2,065 |
| Peak heap of a store and a gateway, MB, with garbage | 573 and 1,375 | 1,077 and 1,325 |

The statements took 25.5 and 211 s, on a busy host. During the `COPY`, Lumen's own commits waited for up to 38 s, for [another reason](pacing-pieces.md#why-commits-waited-38-s-beside-ten-million-rows).

We had expected the biggest view to be last. It was among the first, since its step joins two lists. The time went to the other 480 views: each difference was small enough to be added up and routed on the loop, and together they were not.

These runs had a third way, between the two: a difference of up to 4 MB was added up by one task, and then routed as a small step. It was meant for views whose difference is only small changes that cancel. It put still more on the loop, and
the last views of both runs had taken it or waited behind it. It is gone (the commit "Add up a modest difference in one task").

`d5ab1eef0` sorted anything over 16 KB before the switch, joined it as runs, and put off their merge. It is reverted: with it, `SlowedFiltersSimulationTest` slowed nobody, so steps of 1,000 rows
seem to have taken the path of big steps, where filters have no budget. The second try keeps to forks, and does their sorting one view a turn. All views then had a `COPY` of ten million rows in 0.6 s, and of one million in 0.47 s, against 0.91.

A store also hashed each row three times: for its checksum, to fetch its page early, and to add it. It now does so once. The gain was not measured.
