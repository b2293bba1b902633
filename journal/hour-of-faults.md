# What an hour of faults finds

## The problem

Each fault had passed alone, but two hours of random ones at `b93aa5b` had not: writers waited up to 2.0 s, four times for
no known reason, and Lumen's driver ended with 43 commits unsettled. The logs said nothing about time, so nodes now log a
disk operation or a thread that is held up for 250 ms.

## The first runs

All at scale 0.25 and seed 5, on five 8-core machines and one for the clients. None had a wrong answer.

| commit | failed after | with | change |
| --- | --- | --- | --- |
| `db0f74f` with `94e70f6` | 60 minutes | 1,998 commits unsettled, on a healthy cluster | The driver reads each gap in the positions once, while the log has it. |
| `de4ae8b` with that change (`11e09cb`) | 5 minutes | a writer waited 1.7 s | `freshet.changes` makes its rows off the client's loop (`e726741`). |
| `c02cbbb` with that change | 33 minutes | `status` took 3.03 s | It asks for the membership and the nodes at once. With every port silent, on a saturated machine: 2.9 and 3.2 s, from 3.7. |

The checker gained faults between the second and the third, so the same seed drew others.

The new log lines found the second cause. One of a gateway's loops was held for up to 700 ms again and again, also after the
views had caught up. The checker's reader of `freshet.changes` was catching up on that loop, and a profile showed it turning
megabyte chunks into JSON there. That may also have been the four stalls at `b93aa5b`.

## Wrong guesses, and one unproved

- *The unsettled commits are the engine's, since the last error was `57P03`.* That error was left over from the last time
  that every node was killed. Both gateways ran statements on that source while the driver's commits stayed unsettled.
- *An attempt that lands late leaves a gap that the driver reads for ever, until the log drops it.* The old code would hang on
  that, and only in a run of over 15 minutes. A build that printed such gaps showed none in 48 minutes, but a later run had
  two, as a partition healed. So this is likely, and unproved. The old code also had no time limit on its reads of the log, and the new one says what it is stuck on.
- *A timetable that fits the faults fits the cluster.* Work now moves back to a worker some 10 s after it returns, and the
  checker leaves out a fault that falls due meanwhile: 4 of 50. The hour is better run on one quiet machine, where each
  fault waits for the last.

## Judging promise 8 and lag

Both judges use only what a client can prove. A commit in doubt is late if the log has it after one that was sent once it had its error.
A frontier's moment lies between the sending of the last commit that it holds and the acknowledgement of the first that it lacks.

| on release 0.1.0 | found |
| --- | --- |
| `isolate:gateway`, `pause:gateway` | Commits 0.4 to 6.8 s late in every run; 15 s in `three-failures`. A short `statement_timeout` gave one 3 ms late with no fault at all. |
| the checker's `partition`, three times, `standbys=0` | 105 reports of late commits of Lumen's, and three of its views differed from the driver's history. That is the symptom that had been unexplained. |
| `controller-outage` | Lag too small by 12 to 13.6 s, in the setting, the catalog, the notices and the events. |
| `bench --scenario partition --scale 0.25 --set standbys=0` | 0, 26 and 21 wrong in three runs. At `9903aec`, none in six runs with 665 commits in doubt. |
| 30 faults during changes to roles, grants and tables | Nothing. That half of the judge has never been seen to fail on real processes; the simulator finds the replay. |

Wrong guesses:

- *The benchmark's `partition` will show a late commit.* It left no commit in doubt, since the cut gateway served only the cut source. With a
  fiftieth of the other connections on it there were 0 to 10, because the pools reuse their newest connections. It now has a fifth.
- *An acknowledged commit is never `in progress`.* A gateway that is cut off can't tell that from a source with no quorum. The checker now first has it read the source.
- *A notice is about the last frontier or the next.* In a catch-up the view can be many ahead, so such a notice has only an upper bound.
- *A stale delta as the zombie wakes is the zombie's.* Only if no lease moves then. That holds in `zombie`, and often not in `three-failures`.

Three earlier changes of the checker to itself were reviewed, and stand. `72000` is excused only for frontiers from before a restore ended, as the manual has it.
Freezing the worker before the lag is what gives it a delta, and the lag still outlasts 30 s. The 4 s of grace make a late machine play a fault, and excuse no wait.

## Nine more hours

None passed. None had a wrong row, a lost or late commit, or a false lag. *Six* is six virtual machines of 8 cores, and *one* is everything on one such machine.
A run that had failed was stopped when its machines were needed.

| commit | machines, scale, seed | ran | failed on | change |
| --- | --- | --- | --- | --- |
| `34f28c6` | six, 0.1, 101 | 23 faults | A writer waited 1.1 s, twice. No node logged a stall, and no probe watched the network. | |
| `34f28c6` | six, 0.25, 102 | 60 minutes, 89 faults | Writers waited 1.0 to 1.8 s, seven times: two in silences of the network, four with a gateway's loop held for 0.3 to 0.6 s, one unexplained. | |
| `34f28c6` | one, 0.05, 103 | 35 faults | Writers waited 1.01 s twice, and `status` passed 3 s once. A gateway's 800 MB heap had the serial collector. | G1 for small heaps (`adf097b`) |
| `34f28c6` | one, 0.05, 104, 4 MB for storage | 48 faults | A cut-off gateway caught up in 15 s; a subscriber waited 3.3 s and a writer 1.08. | |
| `34f28c6` | one, 0.1, 105 | 34 faults | `status` passed 3 s three times, and a writer 1 s once. | `status` keeps a second for its start |
| `fa72058` | six, 0.1, 106 | 60 minutes, 79 faults | Writers waited 1.56 and 1.09 s, in silences of the network of 1.52 and 1.04 s. Two machines' disks were not level, after a load of 5 million rows. | |
| `adf097b` | six, 0.05, 107 | 60 minutes, 86 faults | Both replicas of a source lost their disks, ten minutes apart, and with them the kept log. One machine's disk was not level. No time limit was missed. | An empty replica takes its peer's log (`fae4e07`) |
| `adf097b` | one slow one, 0.05, 108 | 27 faults | `status` took up to 5.4 s. Subscribers stayed on a cut-off gateway for 9 s, probably because its notices of lag broke the silence. | It holds them back once (`99c3007`) |
| `adf097b` | one, 0.05, 109, 40 MB heap plans | 60 minutes, 198 faults | `72000` for frontiers 6 s old, since the stores then keep only 5 s. The kept log was lost too. | They keep 15 s (`9500049`) |

| seed | median memory in each ten minutes, GB | disk |
| --- | --- | --- |
| 102 | 26.7, 26.2, 25.7, 26.7, 26.1, 25.6 | 4.2, 5.5, 5.9, 5.5, 5.6, 7.4 |
| 106 | 21.8, 23.3, 22.7, 22.5, 25.0, 23.7 | 2.2, 3.7, 3.9, 3.9, 5.7, 5.7 |
| 107 | 19.6, 21.7, 21.1, 22.5, 23.1, 21.7 | 1.2, 2.6, 2.8, 3.1, 3.3, 3.4 |
| 109 | 12.4, 11.9, 11.6, 11.4, 13.1, 13.7 | 1.5, 2.7, 4.2, 4.1, 3.2, 3.4 |

A probe that sent a datagram between every two machines each 50 ms saw 36 silences of over 0.3 s in the hour at 0.25, five of them over 1 s, with neither machine
held up. They come with the load, and at 0.05 none passed 0.54 s. A limit of 1 s can't be shown on such a network, and on one 8-core machine `status` lacks the CPU.
The hour needs a quiet machine of 32 cores, or a better network.

## Shorter runs

| commit | what | found |
| --- | --- | --- |
| `779b418` | Random faults | A false notice of lag as a view is replaced, within minutes. Fixed in `724fc39`. |
| `779b418` | Power loss on every machine | Both replicas of a source dropped their logs, since the restarted primary lacked its last seconds. One first replayed for 50 s, and views waited 65. Fixed, and not seen in two losses at `6aab447`. The driver waited for ever on dead connections, and now has keepalives. |
| `6aab447` | The same, with a gateway's saved catalog torn | It listed no views until the controller was back. Fixed in `2cf331f`. |
| `8885e0a` | 101 million rows, four workers | Two groups were 64% filled when the driver gave up, after 15 minutes. |
| `fa72058` | 101 million rows on 12 machines, 10,000 commits a second | Loaded in 662 s and filled in 585. 2,098 answers were right, and p99 was 117 ms. The driver took 4.4 GB, and 7.4 with DuckDB. Packing its rows made a commit cost it 3.3 µs, from 1.1. |
| `6aab447`, `a0b0c29` | `bench --on` at full size on six machines: `three-failures`, and 120 s of `steady` | Nothing wrong in either, and recovery in 6.5 s. They reached only 34,000 and 22,000 commits a second, with the driver and three gateways on one machine. |
| `a0b0c29` | `upgrade` from 0.1.0 | The release broke `NEVER_LATE` and `TRUE_LAG` before the upgrade, so the run failed. Nothing was broken after it. |
| `c741d33` | All six replicas lose their disks in four minutes | The kept log was whole. |
| `3e5b001` | 22 named faults on two clusters of six, power loss on a third, and PostgreSQL in both modes | **One late commit**, in `pause:gateway`: sent just before the pause, given up 0.3 s later, and logged as the gateway woke, 3.7 s past the allowance. By reading, a send that was queued before the pause took the piled-up readings for fresh before the client's socket was polled. `21e9dfb` polls first. All else passed. |
| `21e9dfb` | `pause:gateway` 106 times, on single machines | No late commit. But 66 pauses at `3e5b001` showed none either, so this doesn't prove the cause. `LeaderWriterTest` fails without the change. |

## What grew on the disks

The runs now list each node's subfolders every 30 s. Every byte of the growth came from big transactions, in four ways.

| what | for 5 million rows, loaded and truncated | change |
| --- | --- | --- |
| A voter kept the table's checkpoint, and the log of its `TRUNCATE`, until it had logged as much again | 550 MB for 15 minutes | It checkpoints when half of its rows go, and 30 s later. The space is back in a minute. |
| A replica keeps both for 15 minutes, as promised | 475 MB | Pieces are compressed by zstd: 170 MB. Views over that source waited 0.62 s, from 0.54, and 1.6 s on a crowded machine with small heaps. |
| A wiped replica took its peer's log as new, and kept it for 15 minutes more | by reading | The peer sends the ages. |
| A checkpoint caught a table of a million rows, too small for the first rule | 96 MB for 13 minutes | One that is half as big again as the last is followed up too. |

The controller's log grows by 15 MB an hour until its first checkpoint, at 64 MB. Scratch files and nodes' logs were not part of it.
`LEVEL` was left as it is, though a run whose last third draws `huge-transaction` starts a sixth over the middle third.

Workers have had files since the last hours, so the same seeds draw other faults. No network silence reached 0.3 s in any of these. Seed 107 had the six fastest of twelve machines.

| commit | scale, seed | ran | result |
| --- | --- | --- | --- |
| `9b8c063` | 0.1, 106 | 60 minutes, 80 faults | Every answer and time limit held. One machine's disk went from 1,050 to 1,350 MB, by the second and fourth rows above. |
| `9b8c063` | 0.05, 107 | 53 minutes, 80 faults | A writer waited 1.19 s: its gateway's loop was held for 0.3 to 0.45 s at a time after a million rows were committed. Writers have had their own loops since. What held the loop is not known; the checker was reading those rows from `freshet.changes`. |
| `9fbfad4` | 0.05, 107 | 60 minutes, 88 faults | **Passed.** Two more faults were left out, and one found no checkpoint to strike. |

In the hour that passed, the three data machines' disks had medians of 920 to 1,060 MB in the middle third and 1,030 to 1,240 in the last. The rise was
checkpoints that had caught a million rows, and the kept log. The follow-up in the fourth row came later, and no hour has run with it.

| at `c915416` | machines, scale | found |
| --- | --- | --- |
| 21 named faults | six, 0.1 | Nothing. Views waited 1.24 s for 5 million rows, and 1.58 s for a cut-off controller. Two were left out at first, and played afterwards. |
| 15 named faults | one, 0.05 | Right answers. A writer waited 1.04 s in the first fault, and `status` once took 3.75 s. |
| `rolling-restart`, `resize/*` | four, 0.05 | Nothing. In the restart views waited 0.61 s and writers 0.85. |
| Power loss | four, 0.05 | Right answers. With one machine away, writers waited up to 2.3 s. `init` had put all three workers on the machine without a gateway, so views stalled for 34 s while its disk was full. |

## The late commit, made on purpose

The pause must fall after a loop has read a commit, and before it reads the leader's link in the same turn. 160 writers alone never hit that, since their
loops were mostly idle. `PausedGatewayTest` adds clients that keep the loops among their sockets.

| build | pauses | with late commits |
| --- | --- | --- |
| `3e5b001`, writers alone | 20 | 0 |
| `3e5b001`, with busy loops | 16 | 5, of 2 to 41 commits |
| with `21e9dfb` | 30 | 0 |
| with loops for commits, and the wait of `21e9dfb` taken out | 16 | 2 |
| with loops for commits | 24 | 0 |

## Three relaxed rules, reviewed

| rule | finding |
| --- | --- |
| An acknowledged commit that is `in progress` is asked about again | Too loose: it would have excused a healthy gateway that was wrong once. The gateway must now have waited for a quorum. |
| A notice just before a new frontier has no lower bound | Too loose, since that is every notice while a lagging replica moves on. It is now bounded by the frontier that has arrived 2 s later. |
| In `three-failures` any stale delta will do | It stands. It decides only whether the fault counts as dealt, `zombie` has the proof, and every row is judged either way. |

The catalog's judge has now failed on real processes: `catalog-receipts` brought a revoked grant back in one of three failovers.
Two older mutations no longer applied, which nothing had noticed.

## Not repeated since `aadd6c8`

| fault | what clients see | worst freshness | writes | recovery |
| --- | --- | --- | --- | --- |
| Two workers are killed | Views that lose holder and standby stall | 7.1 | 0.36 | 2.9, 7.8 |
| One machine is cut off one way | A pause | 1.4 | 1.05 | at once |
| 1% of packets are lost, 2% repeated and 5% reordered | Slower | 0.75 | 0.69 | at once |
| Clocks jump an hour either way, on one machine or all | Nothing | 0.10 | 0.29 | at once |
