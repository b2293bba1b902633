# Why commits queued beside a big statement

With shadows built, a big statement took two to five times as long as in release 0.4.1, and Lumen's commits waited for seconds beside it and after it. [The last entry](pacing-pieces.md#after-the-seal) blamed the disk, and slowed the merge.

Every run here is full Lumen on 32 vCPUs of an EPYC with 128 GB, once, and void by the driver's lateness. Freshness and commits are the worst until the acknowledgement, and after it.

## At `6e2f9cd4`

| | acknowledged, s | freshness, ms | Lumen's commits, ms | ten statements, ms | the vCPUs waited for the host, s |
| --- | --- | --- | --- | --- | --- |
| `UPDATE` 1M | 23.9 | 1,462, 881 | 1,767, 545 | 1,387 | 84 with the next |
| `COPY` 1M | 15.7 | 653, 907 | 588, 371 | 752 | |
| `COPY` 10M | 114.7 | 1,741, 731 | 6,038, 9,192 | 2,243 | 19 |

From the seal of the ten million on, only 25,000 of the 40,000 commits a second went through, while views stayed fresh. So it was a source's loop, and not the disk.

## Four changes that did not end it

| change | why | gain by itself |
| --- | --- | --- |
| Long jobs get a quarter of a busy loop, and staging counts against that | A turn every 10 ms was 25,000 rows a second. A million rows need only 1.5 to 2.5 s of the loop. | Not timed alone. |
| An early beginning lasts while the transaction grows | Every slow run loaded its shadows twice. | The ten million loaded them once. Their first 35 s cost a median freshness of 60 ms, against 55 with no shadows. |
| Parked requests aren't each parked again when the turn is spent | In one source's profile, 70% of the time for parked requests went to that. | Not timed alone. **We took this for the cause, and it wasn't.** |
| A gateway looks up a switch's rows for 16 topics in one task | A switch woke a thread for each. | None seen: half the views had it after 317 and 327 ms, against 352 and 333. |

With all four, at `3f2015b7` and under a sampling profiler:

| | acknowledged, s | freshness, ms | Lumen's commits, ms | ten statements, ms |
| --- | --- | --- | --- | --- |
| `COPY` 10M | 95.5 | 1,070, 1,069 | 3,415, 5,393 | 1,233 |
| `UPDATE` 1M, while the host withheld 1 to 6 cores | 28.3 | 1,060, 768 | 3,472, 1,160 | 1,528 |
| ... the fifth in a row | 17.9 | 370, 498 | 33,127, 33,926 | 2,347 |

The last row's freshness was bought with commits, which never caught up between the statements.

## The cause: the slow merge never ran slowly

In the ten seconds after each seal, the merge was 80% of all that the three voters' loops did. The replicas' loops were as busy, and the disk took 540 MB a second.

A merge rests only while its table has one layer, and layers were merged oldest first. A commit of 3,000 rows is a layer too, and the benchmark sends two a second. So the first of them made the big merge urgent,
and the rest piled up behind it for every commit to search. `SourceBenchmark` has no such commits, and showed a merge that took a tenth of the loop.

| option | verdict |
| --- | --- |
| Count only big layers towards urgency | The small ones would still pile up, 400 behind ten million rows. |
| Apply a small seal as an ordinary commit | It holds the loop for all its rows, and only moves the line. |
| **Merge the smallest layer first** | Its keys leave the older layers, as those of any write do. A small seal no longer restarts the wait of 2 s either. |

With that, at `15a9621f` and with no profiler, the `COPY` of ten million was acknowledged after 93.2 s. Freshness was 902 and 874 ms, reads 490 and 487, and ten statements 861.
**Lumen's commits took 1,465 and 369 ms**, against 3,415 and 5,393. Only the second figure is this change's doing. The run ends 15 s after the seal, long before the merge does.
A million rows have not been timed with it: one run was made, and our script lost its output.

## What else the profile showed

- **The machine is full.** While pieces are logged, 4 to 7 cores are idle, against 9 before, and the median freshness triples. The shadows take 2 to 5 cores, and the workers' collectors 1 more. No one stage stands out.
- **The disk stalls once more, before the seal.** At 70 s of the ten million, all three voters wrote checkpoints while the replicas wrote 164 MB a second. Syncs took 0.4 s on every node, and commits waited 3.4 s.
- **The seal waits long for the last shadow.** In the `UPDATE` they read the last piece 16 to 20 s after their start, and were all ready at 27.
- **Linux's scheduling classes** were switched from outside between the five statements: `SCHED_IDLE` and long slices for niced threads, or slices of 0.5 ms for the others. The growing queue of commits hid any effect.
- **A crowded machine can't answer this.** At a load of 200, full Lumen took 3,000 commits a second. A twentieth of Lumen with a million rows gave usable profiles, and showed the merge's bursts, which we overlooked.

## Six cores

Four scripts ran at once at `3f2015b7`, each on six cores of its own.

| script | its own view, s | its neighbours, s |
| --- | --- | --- |
| `midnight-stalls-views-over-the-clock.py` | 0.24 | 0.24 |
| ... at the tenth that expires 5 s before, which has no shadow | 0.98 | 0.98 on the same table |
| `renamed-parent-stalls-its-source.py` | 4.3, then 2.7 | 0.22 |
| `big-json-list-stalls-its-source.py` | 2.6, then 1.2 | 0.18, and 0.41 in its control |
| `big-update-puts-a-postgres-source-behind.py` | 6.6, of which the server's sending took 4.4 | 6.5 |

So midnight's shadow works, and its earlier misses were on overloaded machines. At a load of 134 the tenth again put both views of its table 7 s behind.

## Faults

`BigTransactionsSimulationTest` passed seeds 1 to 1,000 at `6e2f9cd4`, which switched 9,773 forks, and 330 seeds of its midnight.

`--big-fault standby` had never worked: it sought the standby in a list that has only the holder's workers.
A run at full size dealt a holder's kill, a cancel, a gateway's kill and a shard leader's kill, and then stopped at that bug, so it has no summary and recomputed nothing.
Its worst seconds had views 1.2 s behind, and 2.2 s at about the time of the gateway's kill.
