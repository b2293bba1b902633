# Checks of the promises

The latest verdict on each of [the promises](../testing/checker/PROMISES.md).

They are checked from outside, by [the checker](../testing/checker/README.md) and [the bugs' scripts](../testing/bugs/README.md). Every node runs as
its own process, nodes fail under load, and what each client sent and got back is recorded on one clock, and judged.

- **The log** is `freshet.changes`, read to the head after the run. Each write carries a ticket, so that the log gives it away.
- **Recomputing** is running the view's query on PostgreSQL over the tables that the log gives at a frontier. The checker uses DuckDB for built-in sources.

| verdict | meaning |
| --- | --- |
| held | The evidence tried it, but for any part that it names, and no run or open bug shows a counterexample. That is no proof. |
| **broken** | A run shows a counterexample, or a script for one is among [the open bugs](../testing/bugs/open.txt). |
| not checked | No run tried it, or too little of it, or not under the conditions that it names. |

Names in capitals are [the checker's checks](../testing/checker/README.md#promises), and names with a slash are its
[trials](../testing/checker/TRIALS.md). A verdict names the latest commit at which any of its evidence was taken, and [the runs](#the-runs) say what ran at each.
For an open bug, it may be a commit at which the script was listed as open and not run again.

## Towards 0.5.1

A model that wrote none of the product ran 0.5.0 twice under load, with 58 faults and 235,000 commits in all, and judged its clients' record with a checker of its own.
That record broke P4 and P19, and no other promise that it covered. Its scripts, and those of the other models that tested, are in [the bugs](../testing/bugs/README.md).
No such run has been made on the fixed code, so the verdicts below are still those of 0.5.0, but for these:

| Promise | Verdict | Commit | Evidence |
| --- | --- | --- | --- |
| P44 | Held | `2e9f5130` | Three runs of the checker's `three-failures` at full size, with every other check of theirs ([catching up](catching-up.md)). |
| B4, on many machines | Broken | close to `013cc55b` | It held at three times Lumen with no fault, and not at [ten times](one-firm-again.md). |
| N32 | Broken on purpose | `c5d534b3` | [A replica's log can lose changes](mysql-proof.md#only-the-primarys-log), so it is no longer read. No test of it is left. |
| N51 | Broken on purpose | `9f9a2470` | An open transaction that holds back part of a committed one [stops its whole source](kafka-transactions.md). |
| P294 | Broken on purpose | `77ff0e85` | A copy starts again if its table was being written when the primary crashed. |

## Release 0.5.0

A model that wrote none of the product compared the manual with the list of promises, added P410 to P424, and gave the checker standing clients for the new features.

### On a machine of its own

The question: do the time limits hold at full size under random faults, and does `TRUE_LAG` fail where no node is starved? A shared machine can't say, so these runs had one of 32 cores and 62 GB to themselves.

**A first run**, of `6e2f9cd45`: `--scale 1 --random 600`, with the seed 554133564. It made 41,000 commits a second through 15 faults, of which one was not dealt. The host withheld 0 to 20% of the cores, so it was not quite quiet.
No answer was wrong in 480,000 sightings. `TRUE_LAG` held in 126,000 reports, with a worst error of 55 ms. **It failed** these:

| fault | miss | what the logs show |
| --- | --- | --- |
| `rolling-restart` | A writer waited 3.4 s, and a view 2.1 s. | Five groups were copied to one worker at once, while others deleted their checkpoints. For 5 s every sync on the one disk took 0.3 to 1 s. `7fb5827d7` paces the deletes. |
| `slow-cpu/controller-leader` | A view was 2.04 s behind. | The lead moved after 1.3 s. The host withheld 20% then. |
| `kill:gateway` | `freshet status` took 3.2 s. | Nothing. |
| `empty-disk:controller-leader@replace` | A writer waited 1.09 s. | Its gateway had kept all 12,000 subscribers since the other's kill, and round trips took 0.3 s. Its own refused transactions count as waiting. |
| None: an ambush that never fell | A writer waited 1.06 s. | All writers stood still twice for 0.4 s, with a sync of 390 ms. |
| After the last | `KEPT_LOG` lost a stretch of 10 minutes ago. | The machine's 24 GB of disk were full, and replicas then keep less. That also ended the recomputation of Lumen's 600 views, so `LUMEN` is void. |

The nodes wrote 200 MB a second in all. In the warm-up, which is not judged, one of Lumen's subscribers fell 15 s behind while the checker's own were fresh. The cause is not known.

**A second**, of `fa0e235e7` with an unfinished part of `d0ea2dcc4`: `--scale 1 --with issuer --random 600`, with the seed 891951987. The host withheld nothing, and the clients' own files were kept in memory.
It made 39,700 commits a second through 23 faults, and two more were not dealt. No answer was wrong in 1.2 million checks of `EXACT`, or in Lumen's 600 views. The worst error of 125,000 reported lags was 19 ms. **It failed** two limits:

| fault | miss | what the logs show |
| --- | --- | --- |
| `resize/shards` | Some of Lumen's subscribers waited 3.5 s. | Two fills of 94 views had begun 4 s before. The checker's own subscribers, on both gateways, never paused for over 0.42 s. So it was the gateways' delivery or the load's own process, and the logs don't say which. |
| `empty-disk:source-leader` | One writer waited 1.38 s. | The new leader of `shipments` came after 0.16 s, and most writers were back within 0.9 s. For 2 s after that, commits took about half a second. |

In the other faults with limits, views were 1.1 s behind at worst, and writers waited 0.99 s.

### The final code

All are of `8da82540c`. The first three ran side by side on that machine, each on cores of its own and with `--random 1020` after its named faults.

| run | seed | result |
| --- | --- | --- |
| `--untimed --scale 0.1 --with kafka,mysql,issuer,bucket --sinks postgres,kafka --gateways 3` | 471821273 | Passed: 41 faults, and 2 not dealt. 3.6 million checks of `EXACT`, Lumen's 600 views, and restores from a bucket and a folder. |
| `--untimed --scale 0 --with kafka,mysql,issuer` with tables in files, grown to five voters and a fourth source | 438826744 | Passed: 30 faults and trials, and 1 not dealt. 2.5 million checks of `EXACT`. |
| `--postgres --hold`, with times | 824634922 | **No verdict.** Nothing was broken in 56 faults and 590,000 sightings, and 2 were not dealt. But its last step asked `freshet.changes` for 20 minutes, of which 15 are kept, so that comparison never ran. |
| `--untimed --scale 0.02 pause:gateway isolate:gateway` | 164194957 | Passed. Clients were current after 2.0 and 2.2 s. |

The first two made 437,000 checks of `TAKEN_ONCE`, 366,000 of `LIVE`, 290,000 of `IN_ORDER`, 233,000 of `EXPIRED_ONCE` and 74,000 of `EVERY_STEP`. They judged no time, but two of theirs were over a limit:
views were 4.4 s behind in `grow/voters`, where P352 says 2, and 2.3 s in `empty-disk:capture`. That cluster had nine cores.

In the first, Lumen's subscribers stayed on a paused gateway for all its 40 s. That was the checker's fault. They mind silence only once the benchmark's window is open, and the checker never opened it.
It does now, which also has some of Lumen's reads recomputed. The last run of the table and those below have that change.

**At full size**, alone on the machine and with times: `--scale 1 --with issuer --random 600`, with the seed 21817269. The host withheld nothing. It made 39,650 commits a second through 27 faults, a backup and a restore among them, and one more was not dealt.
No answer was wrong in 1.3 million checks of `EXACT` and 164,000 of `LUMEN`, whose recomputation now takes eight minutes. `TRUE_LAG` held. In single faults, views were 0.8 s behind at worst.

**It failed** `WRITES_RESUME` once. In `pause:source-leader` of `shipments`, a writer waited 1,065 ms. The new leader came after 0.46 s, and the others' next commits were acknowledged after 0.85 to 1 s.
So P41 is **broken** at full load in both runs, each time for the busiest source. P63 held, but P37 did not while a shard drained.

No run at full size drew `rolling-restart` after deletes were paced, or `zombie`, `partition` or `three-failures`. No run judged times with Kafka, MySQL, sinks or five voters, or was long enough for `LEVEL`.

### What nobody else had tried

These shared a machine at a load of 60 to 260, so they judge no time.

| promise | finding | now |
| --- | --- | --- |
| P296 | Nine of 14 virtual MySQL columns [took their last writer's settings](../testing/bugs/wrong/virtual-column-takes-its-writers-settings.py). The first fix had listed the expressions that vary. | All are left out since `31a23e416`. Retested. |
| P178, P423 | A member of `pg_monitor` read a row's key in a sink's `waiting_for` (*monitors*). | Fixed at `66720cf92`. Retested. |
| P413 | `backup --every` [kept a thread and four files](../testing/bugs/crash/scheduled-backups-keep-threads-and-files.py) for each source and backup. | Fixed at `ded24418c`. Retested. |
| P415 | With a kept or given secret, an install from a backup served an empty cluster, and Helm waited until its timeout. | Refused since `eb7aab381`. |

| promises | what held |
| --- | --- |
| P410 | 35 rollups with keys of 15 types, NULL among them, equal to PostgreSQL's groups through a kill, a restart and a restore |
| P400 | *expiry-order*: twice a million built-in rows, and 322,000 records, through faults of leaders |
| P422 | *rival-replacements* twice: 264 confirmed replacements and 1,831 reads |
| P413, P370, P371 | *scheduled-backups* before and after backups were cut into ranges, and *busy-backups* twice after |
| P372, P411, P412 | *handovers*: 7,904 rounds. Clients waited 1 s at worst. |
| P373, P415 | On the chart: an added source through two lost volumes, every pod killed at once, an uninstall and an install with fewer workers, and a restore that was refused over kept volumes |
| P416, P336 | *starved-gateways*: 17,750 answers and 146 merges. Three earlier tries did not reach their question, and had no wrong answer. Two merged too little, and in one the starved gateway gave `/metrics` status 503. |
| P365, P261 | *wide-writers* and *table-reads* with tables in files, at `1be7ffb0c` |
| P93 | Slowed writers went on as soon as their view was dropped, and their timeouts left nothing. In one of two surges nobody was slowed, which is the known issue of a runaway view. |

| build of about | run, untimed and on six shared cores | result |
| --- | --- | --- |
| `6e2f9cd45` | `--scale 0 --with kafka,mysql,issuer,bucket`, four faults | Failed `TAKEN_ONCE` twice, by the checker's mistake: a restored cluster follows its servers past the last mark. |
| `6e2f9cd45` | The same with sinks and tables in files, seed 423368328 | Stopped after 13 faults for a newer build. No wrong answer. It failed `CLEAR_ERRORS` by a race in the new client of pipelines. |
| `0f72c3339` | `--scale 0`, growing to five voters, then `--random 900`, seed 641750843 | Passed: 14 faults, and 3 that were not dealt. |
| `66720cf92` | `--scale 0.01 --sinks postgres`, then `--random 600`, seed 450483275 | Passed: 13 faults. Under big transactions some subscriber waited 27 s, while the clients' machine was saturated. |
| `1be7ffb0c` | Named faults | Stopped at the third: `logins/while-down` took the documented `40003` of a revocation for a failure, and was never dealt. It passes now that it goes on. |

Four of the checker's mutations no longer applied. They and two new ones are caught again. The first new form of `gate` changed nothing, since readers now ask twice whether a replica has come far enough.

## The features of 0.5.0

A model that had written none of them used each on running clusters. The machine's load was 60 to 340, so no time limit was judged. Names in italics are [probes](../testing/checker/probes).

What broke:

| promise | finding | now |
| --- | --- | --- |
| P371 | Three backups at once with `--keep 1` each succeeded, and [deleted the others](../testing/bugs/lost/overlapping-backups-prune-each-other.py). None was left. | Fixed |
| P296 | A generated MySQL column that reads a `TIMESTAMP` was a day off: a virtual one after an update from another time zone, and a stored one after a rebuild there. | Fixed, and not tried again from outside |
| | A transaction that began as a followed table was altered [never got its first read](../testing/bugs/hang/transaction-waits-for-a-view-whose-table-was-altered.py). It showed over MySQL, and 0.4.1 has it over PostgreSQL. | Fixed |
| | An open transaction that had locked a PostgreSQL table [stalled its whole source](../testing/bugs/hang/open-transaction-with-a-locked-table-stalls-its-source.py), since bytes of its rows were taken for its commit record. It showed as a `keep_pace()` that timed out. The first small script passed, because its rows lay otherwise in the log. | Fixed |
| | After an append table's first `ALTER TABLE ... SET (expire_by ...)`, runs were rebuilt again and again because their rows differed from the store's. No client saw a wrong row (*expiry*, with `KAFKA=1`). | Fixed. The same probe passes. |
| | A rollup's row with a NULL key could not be written, and `min` of some types was refused. | Fixed, and not tried again from outside |

What held:

| promises | commit | trial |
| --- | --- | --- |
| P261, P262 | `c41336b6b` | Seals held for 6 s, by workers that ran a twentieth of the time, beside 20 events: hang-ups, a paused and a killed gateway, cancels, a timeout, a paused primary, `REVOKE`, DDL, a backup, and a second big transaction. Each landed whole or not at all, and never late. Half were repeated at `b44813cb3`. |
| | `c41336b6b` to `a8296598c` | *wide-writers* four times, with 1,135 commits: with held seals, with state and stores that spill, and with tables in files under kills of primaries and replicas |
| | `b0c21480b` | Look-ups by an indexed column straight after each of six updates of all its 150,000 rows, three times across a kill of the primary |
| P263 | `c41336b6b` | `keep_pace()` in 20 situations. A paced job of 400,000 rows showed 0.3 s after its commit. While capture's leader is paused it waits for its whole timeout. |
| | `c41336b6b` | *midnights*: 12 surges computed ahead, through four faults and a big transaction |
| | `c41336b6b`, `d14e77a46` | *carried-views* three times, with 13,000 requests. Only the last, which had no faults, counted the views that were set apart. |
| P10 | `b44813cb3` | 59 views of fused joins, first rows and JSON lists beside PostgreSQL, in 7,788 reads. One gave no error where PostgreSQL divides by zero in a group that the join then drops. |
| P350 | `c8290a1a0` | *pipelines*: 137,000 transactions, through ten faults and with cancels and hang-ups. Then 171,000 on five voters, with tables in files, at `b0c21480b`. No `40003` was drawn. One run hung and gave no verdict, most likely because the client's blocking cancel kept the probe from resuming a paused gateway. |
| P320, P321 | `b44813cb3`, `a8296598c` | *expiry* on a built-in source that `CREATE SOURCE` had added, also with tables in files. 16 odd rollups, through a restore |
| P292 to P296, P298 | `c41336b6b` to `ab51b8b0f` | MySQL 8.4 and 9.6: 42 types by copy and by log, over 40 odd statements and settings, 16 odd keys copied under writes and a kill, 11 collations, and views through changes of type. Transfers stayed whole through XA, a purge, switchovers and kills. Four restores that reused GTIDs stopped the source or took a new snapshot. |
| P351, P352 | `ab51b8b0f` | Growing to five voters while two leaders were killed. Then three rounds in which two of each group were killed, paused, wiped or put back. None of 11,357 commits was lost. |
| P11 | `fe351dcd4` | *many-sources* with a view of nine, whose primaries were paused for 20 to 200 ms |
| P370 | `a8296598c` | A killed command, killed replicas, a paused server, a truncated and a missing object, a wrong key, and odd prefixes |
| P372 | `ab51b8b0f` | Three machines with agents, each stopped and then each wiped, going by `/readyz` alone. None of 10,735 commits was lost. Transactions waited 5.9 s at worst. |

The checker and the upgrade:

| commit | run | result |
| --- | --- | --- |
| `01451e43b` | `--scale 0.01 --sinks postgres --random 840`, with the seed 831 and tables in files, on eight cores at a load of up to 340 | No wrong answer in 13 faults. It failed `TRUE_LAG` 18 times in 50,319. In those that were examined, a starved gateway delivered 7 s late, and the check allows 2 s. In `rolling-restart` views were 195 s behind. |
| `01451e43b` | *wide-writers* from 0.4.1: forward, back, forward and raised | Every step ended, but the time limit came before the record was judged. Transactions waited up to 48 s. |
| `f0fb14e4b` | `--scale 0 --sinks postgres --random 480`, with the seed 832 and tables in files | Passed: 9 faults, and one that was not dealt. This load is lighter, so it doesn't clear the failure above. |
| `f0fb14e4b` | *wide-writers* from 0.4.1 again | Passed: 2,883 commits and 24,739 answers. In both runs all eight writers waited about 30 s just as the cluster had gone back to 0.4.1. The cause is not known. |

Not tried: the Helm chart, `backup --every`, sinks over MySQL or expiring tables, expiry of upsert tables, a MySQL promotion that loses commits during a copy, the spared hold, `pg_monitor`, the list of gateways,
merged steps for subscribers, full disks under tables in files, and any transaction of millions of rows.

## Since 0.4.1

A model that had written none of the fixes ran the checker four times, on six cores of a machine at a load of about 100 to 250. So no time limit was judged.

| commit | faults | result |
| --- | --- | --- |
| `37189939` | `--sinks postgres kill-all restore-cluster kill-all` | Passed |
| `92ad14b1` | `--sinks postgres,kafka kill:gateway@grants kill:gateway@ddl 'transactions/*' source-amnesia --random 240`, with the seed 552 | Passed: 15 faults, and 1.6 million checks of `EXACT`. |
| `398b2336` | `--postgres promotion kill:decoder cut kill-all --random 150`, with the seed 553 | No wrong answer in 10 faults. It failed `FRESH`: in `standby-lag`, a view of other sources waited 2.3 s. That was not run again. It also drew `postgres/shared-target`, which needs a built-in source and was not dealt. |
| `4875dea1` | `--sinks postgres postgres/shared-target replace-view kill-all replace-view sinks/lose-commits` | Passed |

It also tried the promises that changed, with scripts of its own. [What it found](what-was-left.md#the-fixes-own-leftovers) broke P19, P32 and P120. These showed nothing else:

| promises | trial |
| --- | --- |
| P10 | 15 recursions beside PostgreSQL, through 46 random steps of up to 12,000 rows and paused workers |
| P17, P98 | Clocks three hours ahead and put right, with a sink, resuming subscribers, a restart and both restores |
| P19 | 50 forms of write skew, and 18 ways to book seats by a view |
| P32 | A stopped and a live copy put back, under seven kinds of view and both kinds of sink |
| P62, P94 | Folders of 0.3.0 and 0.4.0 through three killed first starts, and their backups |
| P67, P68, P70 | Names that move in seven ways. Slots without a limit, through `ALTER SOURCE`, an export and a restore |
| P111 | 128 random builds of models beside PostgreSQL, and 14 kinds of change between a cascade and the next `CREATE` |
| P115, P120 | 82 rounds on 11 tables with foreign keys or unique columns, under stops, crashes of the target and a paused gateway |
| P116 | A default consumer after aborts in a first load, of inserts and deletes, and at `DROP SINK`, at `6ddcba0a` |
| P123 to P125 | A loaded 0.4.1 with PostgreSQL sources and both kinds of sink: forward, back, forward and raised. A recursion that it had damaged came out right. |
| P161 | Changed defaults beside PostgreSQL, with a cut-off gateway, a restart and a restore |
| P165 | 25 jobs of outside tools. dbt could not be installed. |

Not checked: what P8 says of gateways, and P68's restored memory. Of the checker's faults, only `postgres/shared-target` ran on code after `4875dea1`.

## Since 0.4.0

Where that says nothing, these verdicts replace those in the tables below, which end at P126. A later promise that isn't named here is not checked, and one that an [open bug](../testing/bugs/open.txt) names is broken.

A model that had not written the code recorded three runs at `0629393c`, with 57,000 commits and 41 faults, and probed some other promises. Its cores were saturated, so it judged no time limit.

| verdict | promises | evidence |
| --- | --- | --- |
| held | P1, P4, P5, P6, P9, P10, P11, P12, P13, P18, P22, P23, P24, P25, P26, P27, P29, P31, P36, P47, P48, P50, P51, P52, P57, P61, P72, P74, P75, P78, P82, P85, P96, P97, P107, P108, P109, P113, P114, P127, P138, P154, P156, P157, P160, P161, P163, P167, P170, P173, P174, P175, P178, P179, P184, P190, P205, P207, P254, P255 | The records and the probes. |
| **broken** | P2, P19, P21, P28, P30, P32, P39, P41, P42, P43, P45, P54, P66, P67, P68, P71, P76, P80, P81, P84, P89, P93, P94, P104, P110, P115, P118, P120, P132, P147, P162, P165, P194, P195, P239, P260 | New scripts for P19, P21 and P147, which pass since `eac5b43c`. Most others were open bugs, and were not run again. |

Where that says nothing, this stands. Another such model recorded two runs at `220415ff`, with 20,500 commits and 17 faults, and probed other promises directly, often for one clause only. Its cores were saturated, so it judged no time limit.

| verdict | promises | evidence |
| --- | --- | --- |
| held | P1, P3, P4, P5, P6, P8, P9, P10, P11, P12, P13, P14, P15, P16, P17, P18, P19, P21, P22, P23, P24, P25, P26, P27, P29, P30, P31, P36, P42, P43, P44, P46, P47, P48, P49, P50, P51, P55, P57, P59, P60, P61, P63, P64, P65, P69, P70, P74, P75, P76, P77, P78, P79, P82, P83, P85, P86, P88, P91, P92, P95, P96, P97, P99, P100, P101, P102, P103, P106, P107, P108, P109, P113, P114, P116, P117, P119, P120, P122, P123, P124, P125, P126, P127, P128, P129, P130, P131, P133, P134, P135, P136, P137, P138, P140, P149, P150, P154, P156, P157, P160, P161, P162, P163, P167, P168, P169, P170, P173, P174, P175, P177, P178, P179, P180, P182, P184, P186, P187, P189, P190, P191, P192, P193, P196, P197, P198, P199, P200, P201, P203, P204, P205, P206, P207, P208, P209, P210, P217, P218, P219, P220, P221, P222, P223, P224, P225, P226, P227, P228, P229, P230, P231, P237, P238, P240, P248, P249, P250, P251, P253, P254, P255, P256 | The records and the probes. |
| **broken** | P28 | An abandoned `INSERT` landed after a `DELETE` that found nothing. |
| **broken** | P39 | Creating functions among many schemas stalled every view. |
| **broken** | P104, P110 | A gateway went by a view whose drop had uncovered a namesake. |
| **broken** | P147 | A repeatable block got a limit's error from a later row. |
| **broken** | P132 | A voter on another source's folder stopped, but had changed that folder's last log file. |
| **broken** | P2, P32, P41, P45, P66, P67, P68, P71, P72, P73, P80, P81, P84, P89, P93, P115, P118, P141, P194, P195, P260 | Bugs that were open then, and were not run again. |

Where that record says nothing, the one before it stands. Another such model recorded four runs at `36533a54`, with 54,500 commits and 73 faults, most of them pauses. They had a restore, key ranges, migrations, serial keys, upserts from views and proxies.
It also probed other promises directly, often for one clause only. Its cores were saturated, so it judged no time limit. It tried no clocks, rolling restart or revocation under faults.

| verdict | promises | evidence |
| --- | --- | --- |
| held | P3, P4, P5, P6, P9, P10, P11, P12, P19, P22, P23, P24, P25, P26, P27, P28, P29, P31, P36, P47, P48, P51, P81, P97, P113, P114, P115, P140, P147, P163, P167, P190 | The records. |
| held | P8, P17, P18, P21, P33, P34, P52, P53, P55, P56, P57, P60, P61, P69, P70, P74, P75, P76, P78, P82, P85, P90, P91, P99, P103, P105, P107, P108, P109, P110, P111, P112, P117, P118, P120, P138, P142, P143, P144, P145, P146, P148, P149, P150, P152, P153, P154, P155, P156, P157, P158, P159, P160, P161, P164, P168, P169, P170, P171, P173, P174, P175, P176, P177, P178, P179, P180, P181, P184, P191, P192, P193, P194, P195, P196, P198, P204, P205, P206, P207, P209, P217, P218, P220, P221, P223, P224, P234, P235, P236, P237, P238, P239, P254, P255, P256, P257 | Short probes and loads. |
| **broken** | P13, P104 | A name's frontier went back while a source was away. |
| **broken** | P35, P166 | A subscription whose filter gave `42P01` fell silent. |
| **broken** | P72 | A replacement after an identical swap got `42P17`. |
| **broken** | P71 | A function in a `ROLLUP` gave other subtotals than PostgreSQL. |
| **broken** | P1, P2, P7, P20, P30, P32, P39, P41, P43, P45, P50, P63, P66, P73, P80, P87, P89, P93, P96, P124, P141, P162, P189, P197, P212, P252, P260 | Bugs that were open then, and were not run again. |

Those bugs have pages in [bugs/](bugs). An earlier record, at `4070820b`, had broken P19, P24, P28, P48, P89, P104 and P113.

## Durability and exactly once

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P1 | Its ticket is in the log, at the position that was acknowledged. | held at `270fa685` | `SAVED_ONCE` in every run, `kill-all` among them; `transactions/*`, `migrations/*`. |
| P2 | The same, after unsynced writes are dropped or torn. | held at `a71dde28` | [power-loss-under-load](../testing/bugs/holds/power-loss-under-load.py): eight cuts, three with torn writes. |
| P3 | Sums of increments that are not idempotent equal the log's. No ticket is there twice. | held at `270fa685` | `SAVED_ONCE`, `EXACT`; `spills/table`. |
| P4 | No such ticket is in the log, and no such DDL in the catalog. | held at `270fa685` | `SAVED_ONCE`, `CATALOG`; `migrations/savepoints`. [A transaction of two replacements](../testing/bugs/wrong/failed-replacement-of-two-views-replaces-one.py) that fails. |
| P5 | Each position has one owner. None was sent after a later one was acknowledged. | held at `270fa685` | `POSITIONS`; [disks-replaced-one-at-a-time-skip-positions](../testing/bugs/promise/disks-replaced-one-at-a-time-skip-positions.py), [source-that-forgot-uses-positions-again](../testing/bugs/promise/source-that-forgot-uses-positions-again.py). A source that loses two disks at once, which is more than a fault, skips positions. |
| P6 | Each old row is the last new one. A range reads the same twice. | held at `270fa685` | `KEPT_LOG`; [kept-log-is-lost-if-the-primary-changes-meanwhile](../testing/bugs/promise/kept-log-is-lost-if-the-primary-changes-meanwhile.py), [kept-log-is-lost-after-staggered-outages](../testing/bugs/promise/kept-log-is-lost-after-staggered-outages.py), [replica-that-missed-the-past-never-fetches-it](../testing/bugs/promise/replica-that-missed-the-past-never-fetches-it.py), [replica-that-restarts-stops-looking-for-the-past](../testing/bugs/promise/replica-that-restarts-stops-looking-for-the-past.py). |
| P7 | It becomes `ready`, and P1, P3, P10 and P13 hold. | held at `270fa685` | Each of the four bad disks; `disks/rot`, `disks/old-store`, `disks/stranger`. |
| P8 | P1, P5 and P13 hold, and writes resume afterwards. | held at `6ce9422d` | `source-amnesia`, `store-amnesia`, `controller-amnesia`. |

## Views and frontiers

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P9 | Every frontier in a read, a subscription or the catalog. | held at `270fa685` | `EXACT`; `probes/views` for `time`; [view-whose-input-is-replaced-before-its-commit-stays-empty](../testing/bugs/wrong/view-whose-input-is-replaced-before-its-commit-stays-empty.py). |
| P10 | Reads and subscribers' sums, recomputed. One frontier never has two contents. | held at `270fa685` | `EXACT`, `LUMEN`; `spills/*`, `disks/*`; [second-view-over-a-replaced-input-stays-empty](../testing/bugs/wrong/second-view-over-a-replaced-input-stays-empty.py). [unmappable-value-silently-drops-its-row](../testing/bugs/wrong/unmappable-value-silently-drops-its-row.py), [replaced-input-loses-a-dependents-order](../testing/bugs/wrong/replaced-input-loses-a-dependents-order.py). |
| P11 | Times of sending and acknowledging. Views of orphans stay empty. | held at `270fa685` | `REAL_MOMENT`, `LUMEN`. A statement over several sources is under P96. [many-sources](../testing/checker/probes/many-sources.py) for circles of sources. |
| P12 | All pairs, across views and clients. | held at `270fa685` | `ORDERED`. |
| P13 | No read or new subscription is behind what anyone had before it began. | held at `270fa685` | `FORWARD`, also through `restore-stores`, `disks/old-store` and `disks/two-store`. |
| P14 | The same checks, under `fault lag`. | held at `57597506` | [lag-under-a-load](../testing/checker/probes/lag-under-a-load.py), over one source; `lag-all` over three, with no bulk load. |
| P15 | The same, under `SIGSTOP` and `fault freeze`. | held at `9b7d2ac5` | `zombie`, whose delta was refused; `three-failures`. |
| P16 | The same, under `fault isolate` with a gateway. | held at `e3fc7153` | `partition` and, at `00ad7365`, `three-failures`, under a fiftieth of Lumen, which has the hot key. |
| P17 | Recomputing with that time, which also fits the commits' times. | not checked | Not checked as a whole since the fix of [clocks-that-are-all-wrong-leave-now-ahead](../testing/bugs/hang/clocks-that-are-all-wrong-leave-now-ahead.py). |
| P18 | A division by zero is written and mended. | held at `1b7b3986` | `probes/views`. |

## Transactions and reads

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P19 | Replaying the SQL in log order gives the log's rows, and what each transaction read. | **broken** at `41958d1f` | Open: [repeatable-block-that-only-reads-conflicts](../testing/bugs/promise/repeatable-block-that-only-reads-conflicts.py). That is a conflict with no write. `SERIALIZABLE`, `transactions/*` and `migrations/copy-and-drop` passed. |
| P20 | A view of its count is only ever empty or full. | held at `270fa685` | `ATOMIC`, on a million rows under kills and pauses. |
| P21 | Probes, and the catalog afterwards. | not checked | Not checked as a whole since the fix of [chained-block-keeps-an-undone-read-only](../testing/bugs/promise/chained-block-keeps-an-undone-read-only.py), [migration-conflicts-with-the-renewal-that-it-set-off](../testing/bugs/promise/migration-conflicts-with-the-renewal-that-it-set-off.py). Earlier: `migrations/savepoints`, `probes/refusals`; [rows-of-a-dead-gateways-new-table-show-in-changes](../testing/bugs/wrong/rows-of-a-dead-gateways-new-table-show-in-changes.py), [table-that-is-made-again-is-missing-in-a-block](../testing/bugs/promise/table-that-is-made-again-is-missing-in-a-block.py), [rolled-back-column-makes-a-table-refuse-every-insert](../testing/bugs/promise/rolled-back-column-makes-a-table-refuse-every-insert.py). |
| P22 | They agree with each other, and with the log. | held at `270fa685` | `POSITIONS`, `EXACT`; [last-commit-names-a-commit-that-failed](../testing/bugs/promise/last-commit-names-a-commit-that-failed.py). |
| P23 | Every such read's frontier covers it. | held at `270fa685` | `MIN_FRONTIER`; [min-frontier-does-not-wait-for-a-view-that-will-go-on](../testing/bugs/promise/min-frontier-does-not-wait-for-a-view-that-will-go-on.py), [min-frontier-is-ignored-by-a-read-of-a-table](../testing/bugs/promise/min-frontier-is-ignored-by-a-read-of-a-table.py). |
| P24 | Its frontiers agree, and their union passes P11. | held at `270fa685` | `ONE_MOMENT`; [many-sources](../testing/checker/probes/many-sources.py). |
| P25 | It holds every commit acknowledged before it was sent. | held at `270fa685` | `PRESENT_STATE`. [table-reads](../testing/checker/probes/table-reads.py) for reads at replicas. |
| P26 | Its frontier. | held at `6ce9422d` | `CATALOG`, `probes/views`; [view-made-while-the-primary-is-down-reads-the-old-table](../testing/bugs/wrong/view-made-while-the-primary-is-down-reads-the-old-table.py). Three views that were created while their source was cut off each made their first read wait. |

## Unknown outcomes

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P27 | A `40003` write is in the log before the next one through the other gateway, or not at all. | held at `270fa685` | `NEVER_LATE`. |
| P28 | Clients hang up on a paused or cut-off gateway, and write elsewhere 2 s later. | held at `270fa685` | `NEVER_LATE`; `impatience/hang-up`. |
| P29 | What was made through one gateway and removed through the other never comes back. | held at `9b7d2ac5` | `NEVER_LATE`, in `pause:gateway@grants` and `kill:controller-leader@ddl`. |
| P30 | Every answer agrees with the log, and is decided once a quorum is back. | held at `270fa685` | `XACT_STATUS`; [aborted-replacement-later-turns-committed](../testing/bugs/wrong/aborted-replacement-later-turns-committed.py), [xact-status-says-committed-for-an-abandoned-replacement](../testing/bugs/wrong/xact-status-says-committed-for-an-abandoned-replacement.py). |

## Subscriptions and HTTP

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P31 | The sums pass P10, and no count is negative. | held at `270fa685` | `EXACT`; [new-history-resumes-an-old-frontier](../testing/bugs/wrong/new-history-resumes-an-old-frontier.py). |
| P32 | Roaming subscribers' sums pass P10. | **broken** at `41958d1f` | Open: [view-of-a-source-on-a-younger-server-cannot-be-resumed](../testing/bugs/promise/view-of-a-source-on-a-younger-server-cannot-be-resumed.py). Otherwise: `RESUMABLE`, from frontiers that are seconds old; [subscribers-cannot-resume-across-an-upgrade](../testing/bugs/promise/subscribers-cannot-resume-across-an-upgrade.py). [old-frontiers](../testing/checker/probes/old-frontiers.py) passed at `29e6961d`, from up to a minute back. At `270fa685`, `RESUMABLE` failed once, in the upgrade from 0.3.0. |
| P33 | Probes. | held at `1b7b3986` | `probes/views`. |
| P34 | Subscribers that stop reading pass P10, and the others P37. | held at `1b7b3986` | `stuck-subscribers`, `impatience/fetch-timeout`. The others' times were not judged. |
| P35 | The times between lines. | held at `270fa685` | [lines-and-ties](../testing/checker/probes/lines-and-ties.py), over `COPY`. `FETCH` was not timed. |
| P36 | Every row of every read and event. | held at `270fa685` | `EXACT` over HTTP, on whole numbers only. |

## Time limits

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P37 | From each acknowledgement to the first frontier that holds it. | **broken** at `d5e79b1b` | Open: [big-update-puts-a-postgres-source-behind](../testing/bugs/timed/big-update-puts-a-postgres-source-behind.py). With built-in sources it held in [the benchmark](runs-of-features.md) at `32bb01bb`. |
| P38 | The same, from the blow until the cluster is whole. | held at `768a6029` | `FRESH` in one run of ten faults at full load: 1.76 s at worst. On a small, busy machine, a fault just after a row of many megabytes cost up to 2.2 s. |
| P39 | The same, for the views that were there before. | **broken** at `a71dde28` | Open: [big-copy-puts-views-behind](../testing/bugs/timed/big-copy-puts-views-behind.py). An exploding join cost 1.4 s at worst in three runs of [the benchmark](bugs/time-limits-at-full-load.md). |
| P40 | The same, during `freshet restart`. | held at `38105ffe` | 1.0 s at worst in three runs of [the benchmark](bugs/rolling-restart-puts-views-behind.md). |
| P41 | The longest time between a source's acknowledgements. | **broken** at `2d84ce52` | Open: [saturated-machine-resumes-writes-late](../testing/bugs/timed/saturated-machine-resumes-writes-late.py), for one of two [known misses](runs-under-faults.md#known-misses) that have not been run again. After a row of many megabytes, a lost leader cost writers 1.4 to 2.5 s on a busy machine. At full load on 32 cores it held: 0.28 s at worst in three runs of [the benchmark](bugs/time-limits-at-full-load.md). A paused gateway cost another's writer 0.5 s in [transaction-that-insists-stops-other-writers](../testing/bugs/promise/transaction-that-insists-stops-other-writers.py). |
| P42 | Their freshness. | not checked | 4.3 s at worst after a kill, in three runs of [the benchmark](bugs/time-limits-at-full-load.md). With five gateways at `c2f4851c`, a subscriber was once 6.3 s behind. `f78d0475` fixed a likely cause, and five blows to gateways and a partition then cost 1.8 s at worst, under a light load. At `270fa685`, in `three-failures` on starved cores, some of Lumen's subscribers stood still through the whole of a 28 s cut, while the checker's own left within 3.5 s. The cause is not known. A cut-off gateway is silent only once, for 1.75 s, which a busy client may miss. The hour's second `three-failures` showed a like gap. |
| P43 | P37, for those views. | not checked | Not checked as a whole since the fix of [transaction-that-insists-stops-other-writers](../testing/bugs/promise/transaction-that-insists-stops-other-writers.py). Earlier: `FRESH` for the other views in `lag-all`, `partition`, `standby-lag` and `cut`, under a light load: 0.25 s at worst. |
| P44 | The time until every subscriber is current. | **broken** at `41958d1f` | Open: [three-failures-recover-slowly](../testing/bugs/timed/three-failures-recover-slowly.py). After a wrong clock, the views of P17 stay stale too. |
| P45 | `status`, the nodes' pids and the last frontiers, within 2 minutes. | **broken** at `890bf751` | Open: [huge-row-unseats-its-primary](../testing/bugs/timed/huge-row-unseats-its-primary.py). Otherwise: `RECOVERS`, `STAYS_UP`; [replacing-a-view-and-creating-its-dependent-kills-the-workers](../testing/bugs/crash/replacing-a-view-and-creating-its-dependent-kills-the-workers.py). Wrong clocks are under P17. |
| P46 | It is timed during each fault. | **broken** at `768a6029` | Open: [saturated-machine-resumes-writes-late](../testing/bugs/timed/saturated-machine-resumes-writes-late.py). At full load it once took 3.2 s, and on an overloaded machine up to 10.4 s. Under a light load `STATUS_ANSWERS` passed. |

## Reported lag

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P47 | The moment lies, within 1 s, between the last commit that it holds and the first that it lacks. | held at `270fa685` | `TRUE_LAG`, also in `controller-outage`. |
| P48 | The notices of every subscriber that is behind. | held at `270fa685` | `SAYS_WHY`, in `standby-lag` and `cut`, and for a `SELECT` in every stall. |
| P49 | Scrapes during faults. | held at `57597506` | [outages](../testing/checker/probes/outages.py) scrapes `/metrics` in a stall. The console was not looked at. |

## Changing views and tables

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P50 | The catalog through the other gateway, at once and at the end. | held at `270fa685` | `CATALOG`; `migrations/*`. [A column](../testing/bugs/wrong/added-column-is-acknowledged-and-never-there.py) that is added while another comes and goes. [cascade-drops-a-view-that-no-longer-depends-on-it](../testing/bugs/lost/cascade-drops-a-view-that-no-longer-depends-on-it.py), [replacing-an-input-undoes-an-acknowledged-replacement](../testing/bugs/lost/replacing-an-input-undoes-an-acknowledged-replacement.py). |
| P51 | Each row names its definition. | held at `270fa685` | `REPLACED`, in `replace-view` and `kill:worker@replace`. Also with five gateways, of which one was killed or paused. |
| P52 | Their sums pass P10 under the definition that they name. | **broken** at `5346f361` | Open: [window-over-a-set-returning-function-pins-every-column](../testing/bugs/promise/window-over-a-set-returning-function-pins-every-column.py), which refuses a replacement without need. Otherwise: `REPLACED`, in the same faults; [cancelled-replacement-takes-effect-with-another-transaction](../testing/bugs/wrong/cancelled-replacement-takes-effect-with-another-transaction.py). |
| P53 | P10 and P41, while columns and indexes come and go. | held at `270fa685` | `ALTERED`, in `alter-table` and `kill:source-leader@alter`; `probes/indexes`. Writers' delays were not judged. |

## Memory and limits

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P54 | No node ends unless it is killed. | not checked | Not checked as a whole since the fix of [small-plan-is-exceeded](../testing/bugs/promise/small-plan-is-exceeded.py), [plan-below-the-smallest-heaps-is-exceeded](../testing/bugs/promise/plan-below-the-smallest-heaps-is-exceeded.py). |
| P55 | `up` after the biggest load, on the same memory. | held at `42bca391` | [many-small-tables-cannot-start-again](../testing/bugs/crash/many-small-tables-cannot-start-again.py), [many-small-views-kill-the-stores](../testing/bugs/crash/many-small-views-kill-the-stores.py), [big-catalog-kills-the-controllers](../testing/bugs/crash/big-catalog-kills-the-controllers.py). No run fills a cluster with rows. |
| P56 | P1 to P13, on a plan so small that files appear. | held at `a50a77ca` | `spills/*`, `disks/rot`, and Lumen with a few MB of memory for each node's data. |
| P57 | A probe of each limit. | held at `1b7b3986` | [limits](../testing/checker/probes/limits.py), `probes/refusals`. Not tried: the copies of a row, the operators in one view's path, waiting HTTP requests, and the budgets that clients share. At `270fa685` the probe failed on one case, a big sort, which it expects to be refused and which now spills to disk. |
| P58 | The last third of an hour is within a fifth of the middle. | held at `270fa685` | `LEVEL`, in an hour at 4% of Lumen with three transactions of 5 million rows. At a tenth it [missed](runs-under-faults.md#known-misses) at `9b8c063`, where a disk grew by 28%, and that has not been run again. The latest hour was at 1%, and its disk still rose, from 2.0 to 2.4 GB in the last 40 minutes. |

## Backups, upgrades and membership

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P59 | The restored tickets pass P11. | held at `270fa685` | `RESTORED`, in `restore-cluster` and `spills/table`. [backup-during-a-forced-switch-cannot-be-restored](../testing/bugs/lost/backup-during-a-forced-switch-cannot-be-restored.py). |
| P60 | P10 and P13 across `restore`. | held at `270fa685` | `restore-stores`; [restored-shard-serves-its-backup-through-a-new-voter](../testing/bugs/wrong/restored-shard-serves-its-backup-through-a-new-voter.py), [restore-works-only-on-one-machine](../testing/bugs/promise/restore-works-only-on-one-machine.py). |
| P61 | The first new commit, and an `AFTER`. | held at `270fa685` | `RESTORED`, in `restore-cluster`; [new-history-resumes-an-old-frontier](../testing/bugs/wrong/new-history-resumes-an-old-frontier.py). |
| P62 | P1, P10 and P13 across the upgrade. | held at `f5b19908` | `upgrade` from 0.1.0, with five kills; [commands](../testing/checker/probes/commands.py) for other formats. Only `KeptFolderTest` restores a backup of 0.1.0. |
| P63 | P1 to P13 and P38, and `status`. | held at `270fa685` | `resize/shards`; [stopped-view-loses-its-rows-when-it-moves](../testing/bugs/promise/stopped-view-loses-its-rows-when-it-moves.py), and [restore-refuses-a-backup-from-before-a-shard-joined](../testing/bugs/promise/restore-refuses-a-backup-from-before-a-shard-joined.py) for a `drain` that is run again. Times were not judged. Gateways joined in each run with `--gateways`, and one drained at `c2f4851c`. |
| P64 | Every pid changes. P1 to P13 hold. | held at `446a052f` | `rolling-restart` and [commands](../testing/checker/probes/commands.py), at `f5b19908`; [stopped-view-blocks-a-rolling-restart](../testing/bugs/hang/stopped-view-blocks-a-rolling-restart.py), [restart-never-ends-where-nodes-get-the-same-pid](../testing/bugs/hang/restart-never-ends-where-nodes-get-the-same-pid.py). |
| P65 | Writes resume, and P1 holds. | held at `270fa685` | `replace-voter`; [outages](../testing/checker/probes/outages.py) for `go-on` and `replace` in a source. No node that ends by itself was watched. [lost-machines](../testing/checker/probes/lost-machines.py) for the nodes that the cluster replaces by itself. |

## PostgreSQL sources

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P66 | Recomputing, from a slot of the checker's own. | **broken** at `6ce9422d` | Open: [xml-cast-to-text-loses-its-declaration](../testing/bugs/promise/xml-cast-to-text-loses-its-declaration.py). The checker found no wrong answer, with the hold or without. |
| P67 | The same, under each fault. | held at `270fa685` | `standby-lag`, `cut`, `promotion`, `kill:decoder`. Earlier: `postgres/crashes`, `postgres/two-standbys`, `postgres/capture-disks`. |
| P68 | Its views stand still, and `state` is `stopped`. | held at `2d84ce52` | [source-follows-a-database-that-was-renamed-away](../testing/bugs/wrong/source-follows-a-database-that-was-renamed-away.py), [lagging-standby-hides-a-restore](../testing/bugs/promise/lagging-standby-hides-a-restore.py). A cluster that is itself restored afterwards is under P69. |
| P69 | Each view, against PostgreSQL. | not checked | Not checked as a whole since the fix of [old-backup-passes-a-view-to-a-table-in-public](../testing/bugs/wrong/old-backup-passes-a-view-to-a-table-in-public.py), [frequent-ddl-on-one-table-stalls-every-view](../testing/bugs/hang/frequent-ddl-on-one-table-stalls-every-view.py). |
| P70 | Upstream commit times, and the server's catalog. | not checked | Not checked as a whole since the fix of [paused-capture-nodes-keep-their-locks-for-a-minute](../testing/bugs/hang/paused-capture-nodes-keep-their-locks-for-a-minute.py), [hold-keeps-a-former-owner-before-postgres-18](../testing/bugs/promise/hold-keeps-a-former-owner-before-postgres-18.py), [hold-has-no-effect-after-its-owner-changes](../testing/bugs/promise/hold-has-no-effect-after-its-owner-changes.py), [drop-source-leaves-a-hold-that-it-used-to-remove](../testing/bugs/promise/drop-source-leaves-a-hold-that-it-used-to-remove.py). |

## Agreement with PostgreSQL

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P71 | The same query on both, once and as a view. | **broken** at `a9f0644d` | Open: [xml-cast-to-text-loses-its-declaration](../testing/bugs/promise/xml-cast-to-text-loses-its-declaration.py). |
| P72 | Codes on both. Under faults, only classes 08, 40, 53, 57 and 58. | not checked | Not checked as a whole since the fix of [declared-enum-fails-after-another-source-is-dropped](../testing/bugs/promise/declared-enum-fails-after-another-source-is-dropped.py). Earlier: [unknown-setting-of-postgres-is-called-unrecognized](../testing/bugs/promise/unknown-setting-of-postgres-is-called-unrecognized.sql), [conflict-with-a-copy-is-called-a-duplicate-key](../testing/bugs/promise/conflict-with-a-copy-is-called-a-duplicate-key.py). `CLEAR_ERRORS`, [corners-of-transactions-differ](../testing/bugs/sql/corners-of-transactions-differ.sql) and [rare-statements-differ](../testing/bugs/sql/rare-statements-differ.sql) passed. |
| P73 | The same query on both. | not checked | Not checked as a whole since the fix of [inferred-parameter-takes-a-columns-collation](../testing/bugs/wrong/inferred-parameter-takes-a-columns-collation.py). Earlier: [cursor-whose-order-needs-no-last-sort-keeps-its-zone](../testing/bugs/sql/cursor-whose-order-needs-no-last-sort-keeps-its-zone.sql). After a change of zone, [some cursors](../docs/internals/sessions.md#settings-inside-a-statement) are refused, and some follow one of two plans that PostgreSQL may choose. |

## Security

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P74 | Probes, and the files' modes. | held at `1b7b3986` | `probes/guards`, `logins/*`. Backups' modes were not looked at. |
| P75 | `42501` or 403 for the rest. | held at `270fa685` | `DefinitionsTest`, `RolesTest`; `probes/guards`; [grant-on-a-name-that-is-gone-opens-the-renamed-table](../testing/bugs/security/grant-on-a-name-that-is-gone-opens-the-renamed-table.py), [old-backup-passes-grants-to-a-namesake](../testing/bugs/security/old-backup-passes-grants-to-a-namesake.py). [rights](../testing/checker/probes/rights.py). |
| P76 | No read that began after the answer succeeds, on a gateway that reaches the controller. | held at `6ce9422d` | `logins/*`, `pause:gateway@grants`; [old-backup-passes-grants-to-a-namesake](../testing/bugs/security/old-backup-passes-grants-to-a-namesake.py). |
| P77 | Each refusal. | held at `8db6e915` | `probes/network`. |
| P78 | A search of the logs for what was sent. | held at `1b7b3986` | `probes/guards`, with random bytes on a gateway's ports. |

## Sessions, commands and the rest

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P79 | Views stand still while all of a source's replicas lag. | held at `57597506` | In [lag-under-a-load](../testing/checker/probes/lag-under-a-load.py) no view showed a commit before a replica had replayed it. No client can see where a worker reads. |
| P80 | The same checks, with a node's clock set wrong. | not checked | Not checked as a whole since the fix of [wild-clock-that-also-wrote-the-cluster-file-leaves-now-ahead](../testing/bugs/hang/wild-clock-that-also-wrote-the-cluster-file-leaves-now-ahead.py), [clocks-that-are-all-wrong-leave-now-ahead](../testing/bugs/hang/clocks-that-are-all-wrong-leave-now-ahead.py). |
| P81 | No `40001` for them. | held at `9213e77c` | [query-string-that-reads-first-conflicts](../testing/bugs/promise/query-string-that-reads-first-conflicts.py), [query-strings-on-one-row-conflict-with-each-other](../testing/bugs/promise/query-strings-on-one-row-conflict-with-each-other.py), [big-pipeline-conflicts-at-a-failover](../testing/bugs/promise/big-pipeline-conflicts-at-a-failover.py), [one-query-string-conflicts](../testing/bugs/promise/one-query-string-conflicts.py), [pipeline-with-a-flush-conflicts](../testing/bugs/promise/pipeline-with-a-flush-conflicts.py). Not tried: a pipeline that is too big for the gateway's free disk. [serializable-query-string-that-joins-first-conflicts](../testing/bugs/promise/serializable-query-string-that-joins-first-conflicts.py), [pipeline-whose-commit-is-not-seen-conflicts-while-a-source-is-away](../testing/bugs/promise/pipeline-whose-commit-is-not-seen-conflicts-while-a-source-is-away.py). The README lists a suspected exception. |
| P82 | What is stored and shown afterwards, also after a retry. | held at `1b7b3986` | `transactions/replays`; [set-config-runs-before-a-row-needs-it](../testing/bugs/sql/set-config-runs-before-a-row-needs-it.sql), [retry-forgets-set](../testing/bugs/lost/retry-forgets-set.py), [chain-forgets-modes](../testing/bugs/wrong/chain-forgets-modes.py). |
| P83 | The same input on both. | held at `270fa685` | [copy-takes-input-that-postgres-refuses](../testing/bugs/promise/copy-takes-input-that-postgres-refuses.py). It has the two kinds of input that differed among the 3,509 of [copy-inputs](../testing/checker/probes/copy-inputs.py), which has not been run since. |
| P84 | P37, for the neighbours. | held at `d67da428` | 1.4 s at worst in three runs of `exploding-join` in [the benchmark](bugs/time-limits-at-full-load.md); [replacing-a-view-and-creating-its-dependent-kills-the-workers](../testing/bugs/crash/replacing-a-view-and-creating-its-dependent-kills-the-workers.py). |
| P85 | The time until `57014`, and the next statement. | held at `270fa685` | [outages](../testing/checker/probes/outages.py): a timeout and a cancel of a query, a subscription, a read at a moment, DDL and a write. |
| P86 | Probes on a small disk. | held at `2804d54c` | [full-disks](../testing/checker/probes/full-disks.py), with 100 MB free on each voter's file system. [dropped-table-frees-no-room-on-full-disks](../testing/bugs/hang/dropped-table-frees-no-room-on-full-disks.py). |
| P87 | Exit codes, and the cluster afterwards. | held at `302ee2ed` | [killed-backup-leaves-a-voter-paused](../testing/bugs/promise/killed-backup-leaves-a-voter-paused.py), [restore-after-an-interrupted-drain-stops-every-store](../testing/bugs/promise/restore-after-an-interrupted-drain-stops-every-store.py), [new-commands-on-a-running-old-release](../testing/bugs/hang/new-commands-on-a-running-old-release.py), and the rest of [commands](../testing/checker/probes/commands.py) at `f5b19908`. |
| P88 | P10 and P13, with a short retention. | held at `a71dde28` | `behind-log`, with `source.retention_bytes=1MB`. |
| P89 | Acknowledgements during an outage and a partition. | **broken** at `a9f0644d` | Open: [source-that-restarts-whole-waits-for-the-controller](../testing/bugs/promise/source-that-restarts-whole-waits-for-the-controller.py). |
| P90 | Probes. | held at `1b7b3986` | `probes/guards`, with a new password. |
| P91 | Probes, and a search of the logs. | held at `270fa685` | [upstream](../testing/checker/probes/upstream.py), with 11 statements that fail; `postgres/crashes`. |
| P92 | A view of ties, across takeovers. | held at `270fa685` | [lines-and-ties](../testing/checker/probes/lines-and-ties.py): 16 views, on one key range. |
| P93 | Rates of commits. | **broken** at `95ab4a7b` | Open: [view-that-was-moved-out-slows-no-writer](../testing/bugs/promise/view-that-was-moved-out-slows-no-writer.py). In [seven runs](bugs/long-step-released-the-throttle.md), writers were slowed in six, and no fill slowed them. But a slow view that was moved out of its group slowed no writer, and fell 54 s behind. |
| P94 | P1, P10 and P13 across the upgrade. | not checked | Not checked as a whole since the fix of [upgrade-fails-a-view-with-a-subquery-deep-beside-a-null](../testing/bugs/promise/upgrade-fails-a-view-with-a-subquery-deep-beside-a-null.py), [old-backup-passes-a-view-to-a-table-in-public](../testing/bugs/wrong/old-backup-passes-a-view-to-a-table-in-public.py), [view-of-a-table-that-was-away-at-an-upgrade-stays-failed](../testing/bugs/promise/view-of-a-table-that-was-away-at-an-upgrade-stays-failed.py). At `270fa685`, `upgrade` from 0.3.0 lost nothing through five kills. |
| P95 | A page with markup in its rows. | held at `38498c1a` | `ConsoleTest` in `e2e`, which opens a real cluster's console in Chromium. |
| P96 | A query for orphans finds none. | held at `2d84ce52` | [transaction-that-writes-sees-orphans](../testing/bugs/wrong/transaction-that-writes-sees-orphans.py). One view may lag behind the tables of its own source. |

## Streamed steps, copies and definitions

Most of these rest on the project's own tests, which the evidence names.

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P97 | P10 holds through faults in the middle of a big step. | held at `270fa685` | `EXACT` and `ATOMIC` with the holder killed and paused in a step, and at `d112b881` a store's leader and a gateway too; [big-steps](../testing/checker/probes/big-steps.py). |
| P98 | `55000`, with the way out. | held at `3f2d09a2` | `ClockSimulationTest`. |
| P99 | Views equal the server's own answers. | held at `e3fc7153` | `PostgresDraftsTest`, `CopySimulationTest`. |
| P100 | The copy begins once. | held at `3f2d09a2` | `CopySimulationTest`, `PostgresHarmTest`. |
| P101 | P10 holds, and the lag is reported. | held at `3f2d09a2` | `CopySimulationTest`, `PostgresMigrationsTest`. |
| P102 | Both refuse the same servers. A pooler is refused. | held at `3f2d09a2` | `LibpqTlsTest`, `LoginTest`. |
| P103 | No hidden value in any answer or message. | held at `270fa685` | [hidden-rows](../testing/checker/probes/hidden-rows.py): 1,500 statements give the same with hidden rows and without. [`EXPLAIN`](../testing/bugs/security/explain-counts-the-rows-that-a-plain-view-hides.py) broke it until `4397c7f6`. How long a statement takes was not compared. |
| P104 | No answer of the earlier view follows one of the later. | held at `3f2d09a2` | `RenamingSimulationTest`. |
| P105 | `40001` otherwise. | held at `3f2d09a2` | `ReplacementsSimulationTest`. |
| P106 | A warning, or no later use of the right. | held at `3f2d09a2` | `StaleCatalogSimulationTest`. |
| P107 | The same rows from both. | held at `2ee9806f` | [Two replacements that would make a cycle](../testing/bugs/promise/two-replacements-make-a-cycle-through-a-plain-view.py), `StoredQueriesTest`, `BackupTest`. |
| P108 | The times at which each was granted and let go. | held at `270fa685` | [advisory-locks](../testing/checker/probes/advisory-locks.py). Earlier: [a gateway that was drained while cut off](../testing/bugs/promise/drained-gateway-keeps-an-advisory-lock.py). |
| P109 | What each role's `pg_stat_activity` shows. | held at `4ad3b668` | `ActivityTest`. |
| P110 | No answer of the earlier definition follows its replacement. | held at `4ad3b668` | `RenamingSimulationTest`. |
| P111 | No error and no new start among their answers. | held at `270fa685` | [swaps](../testing/checker/probes/swaps.py), for a view that the same transaction made. Its name never passes to another view, so P104 does not apply. |
| P112 | The same rows as a scan, and as PostgreSQL. | held at `270fa685` | `AccessPathsTest`, `ReadPathsTest`, `ViewFilesTest`, and the probes of access paths and plans. |
| P113 | Each migration is whole or absent, to readers and in restored backups. | held at `270fa685` | [joint-commits](../testing/checker/probes/joint-commits.py). |
| P114 | Numbers that were returned, while their rows are deleted and leaders fail. | held at `270fa685` | [joint-commits](../testing/checker/probes/joint-commits.py). |

## Sinks

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P115 | The table, recomputed at the frontier that the same snapshot has. | held at `270fa685` | `EXACT` with `--sinks`; `sinks/lose-commits`; [sink-loads](../testing/checker/probes/sink-loads.py), [sink-tables](../testing/checker/probes/sink-tables.py). That a change is an `UPDATE` was not looked at. |
| P116 | Each transaction's records, and their sum recomputed. | held at `270fa685` | `SENT_ONCE`, `EXACT`, on one broker and three partitions. At `43502e05` one transaction committed without its progress, which `658ba706` fixed. That race is rare, and has no script. |
| P117 | No frontier with a repeated key is in the target, and the sink says why. | held at `270fa685` | One of the standing sinks; [sink-tables](../testing/checker/probes/sink-tables.py). [A repair](../testing/bugs/wrong/sink-that-repairs-its-table-drops-a-repeated-key.py) broke it until `485ae7b7`. |
| P118 | `freshet.sinks` while the targets are dead, and the targets afterwards. | held at `270fa685` | `SAYS_WHY` and `RECOVERS` in `sinks/restart-targets`. Only tables were tried without the history. |
| P119 | P115 and P116, while a stale holder reaches the target. | held at `270fa685` | `sinks/isolate-holder`, `sinks/pause-holder`; [sink-restores](../testing/checker/probes/sink-restores.py), for a table. No topic was passed to a restored cluster. |
| P120 | Refusals, and a search for the password. | held at `270fa685` | [sink-restores](../testing/checker/probes/sink-restores.py), for tables. [A namesake of a sink's table](../testing/bugs/lost/sink-empties-a-table-that-took-its-targets-name.py) lost its rows until `2f4046ff`. |

## Sick and lost machines, and upgrades

| | a record must show | verdict | evidence |
| --- | --- | --- | --- |
| P121 | Leaders and holders in `status`, while a node is sick. | held at `e3fc7153` | `MOVES_AWAY`, with too few looks to say much about flapping. |
| P122 | P1, P10 and P13, while machines are lost and return. | held at `270fa685` | [lost-machines](../testing/checker/probes/lost-machines.py). No fellow was behind at the time. |
| P123 | P1 to P13 and P32, through the next release's `restart`. | held at `270fa685` | `upgrade/halfway`, `/go-back` and `/pause-at-raise`. Times were not judged. |
| P124 | Every view against PostgreSQL, and the folders' stamps. | held at `270fa685` | [meanings](../testing/checker/probes/meanings.py); `upgrade/go-back`. At `43502e05`: `upgrade/kill-all-at-raise`. |
| P125 | Every view, sink and subscriber against the view's query. | held at `270fa685` | [meanings](../testing/checker/probes/meanings.py), on 104 views. Only `UpgradeTest` checks that other views are not computed again. |
| P126 | The earlier build's commands, and the nodes' pids. | held at `270fa685` | [meanings](../testing/checker/probes/meanings.py), for commands. [A restore](../testing/bugs/wrong/restore-forgets-the-clusters-version.py) broke it until `d665642e`. |

## Against release 0.3.0

- Of its 96 promises, 95 stand word for word. P75 was reworded for owners, who change the catalog without being superusers.
- Its own tests of clients and examples ran against `270fa685`, and 296 of 298 passed. One needs the changelog's step for `information_schema`,
  and one expects `CREATE INDEX` on a table to be refused.
- The code still names every option, setting and metric that its manual does.
- `KeptFolderTest` opens a folder and a backup of each of the formats 2, 3 and 4.

## The runs

All were on one machine of 32 cores, which was shared with other work, at a load of up to 180. So most judged answers, and few times.
Each is `testing/checker/run --scale 0 --untimed` with these faults, unless it gives other options.

| commit | faults | result |
| --- | --- | --- |
| `8db6e915` | Every trial but four | `probes/*`, `spills/*` and nine others passed. The rest showed bugs that were still open. |
| `f7514f87` | `partition three-failures controller-outage lag-all zombie stuck-subscribers alter-table replace-view`, five blows during changes, and four bad disks | Passed |
| `f7514f87` | `kill-all '*-amnesia' restore-cluster restore-stores replace-voter`, and `'disks/*'` but for `rot` | Passed |
| `f7514f87` | `--from-release` of `6086a119`, with `upgrade 'resize/*' rolling-restart` | Passed |
| `f7514f87` | `--postgres --hold` | No wrong answer. `freshet status` took up to 9.6 s, at a load of 150. |
| `b082541c` | `--scale 0.02` with `storage.memory_bytes=2MB`: a big transaction, a fill, bad disks, `kill-all` and `restore-cluster` | Passed |
| `b082541c` | `'spills/*' disks/rot transactions/change-nothing` | Passed, but `spills/table` was not dealt |
| `38cb174c` | `'logins/*' 'impatience/*'`, three probes, four migrations and `transactions/read-then-write` | Passed |
| `38cb174c` | `--scale 0.02 partition kill-all store-amnesia restore-stores controller-outage kill:worker@replace` | Passed |
| `38cb174c` | `--postgres promotion kill:decoder disks/two-store disks/two-source`, and six of `'postgres/*'` | No wrong answer. `freshet status` once took 3.1 s, at a load of about 100. |
| `a71dde28` | `--scale 0`, with times: seven blows on leaders, a worker and a gateway, `lag-all` and `partition` | Passed |
| `a71dde28` | `'transactions/*' 'migrations/*' 'logins/*' 'impatience/*' kill-all zombie`, and `probes/views`, `/refusals` and `/guards` | Passed |
| `a71dde28` | `behind-log`, with `source.retention_seconds=20` and `source.retention_bytes=1MB`, and `source-amnesia store-amnesia restore-stores` | Passed |
| `a71dde28` | The three [probes](../testing/checker/README.md#promises), and `testing/bugs/holds/power-loss-under-load.py` | Passed |
| `a50a77ca` | `disks/old-store disks/rot spills/view-cursor replace-view controller-outage kill:source-leader@big-transaction pause:gateway@grants` | Passed |
| `57597506` | `--scale 0.02 three-failures kill-all kill:worker@replace`, and the three probes | Passed |
| `42bca391` | `testing/bugs/run` on 185 scripts. Those in `timed`, those that cut power and those that need an earlier release were left out. | 180 were ok. The other five are open. |
| `00ad7365` | `kill-all '*-amnesia' restore-stores rolling-restart disks/old-store` | The first five passed, and `rolling-restart` failed as P64 says. A time limit ended the run in the last, before its final checks. |
| `00ad7365` | `'transactions/*' 'migrations/*' impatience/hang-up` | Each passed. A time limit ended the run before its later trials and its final checks. |
| `00ad7365` | `--scale 0.02 three-failures kill:worker@replace controller-outage replace-voter` | Passed |
| `00ad7365` | `testing/bugs/run` on `xact-status-says-committed-for-an-abandoned-replacement`, and new views over a source that is cut off | Passed |
| `f5b19908` | `--scale 0.04 --random 3600`, with the seed 883761034 | Passed: 129 faults, and 4 at checkpoints that were not dealt. The median memory of each ten minutes was 16 to 23 GB, and the disk about 3 GB from the third on. |
| `f5b19908` | `--postgres --hold`, and five of `'postgres/*'` | Passed |
| `f5b19908` | `--postgres` | `freshet status` took 3.9 s, at a load of about 120. After four faults the checker failed, since a status named no leader of the controller, and made no final checks. |
| `f5b19908` | `--from-release` of 0.1.0, with `upgrade rolling-restart` | No wrong answer. `RESUMABLE` failed once, as P32 says. |
| `f5b19908` | The probes `limits`, `full-disks`, `upstream`, `commands` and `copy-inputs` | The first three passed. The others failed as P87 and P83 say. |
| `38498c1a` | `--scale 0.02 kill-all empty-disk:replica old-copy:source-leader kill:worker@replace partition restore-stores` | Passed |
| `38498c1a` | `transactions/read-then-write transactions/replays migrations/copy-and-drop impatience/hang-up source-amnesia resize/shards` | Passed |
| `38498c1a` | `--postgres promotion kill:decoder postgres/renamings kill-all`, and `ConsoleTest` | Passed |
| `446a052f` | `testing/bugs/run` on 16 scripts of fixed bugs: those of P6, P45, P63, P64, P68, P72, P83 and P87, and the first of P81 | All were ok. |
| `a9f0644d` | `--scale 0.02 kill-all empty-disk:replica old-copy:source-leader kill:worker@replace partition restore-stores` | Passed |
| `a9f0644d` | `transactions/read-then-write transactions/replays migrations/copy-and-drop impatience/hang-up source-amnesia resize/shards` | Passed |
| `a9f0644d` | `--postgres`, and `--postgres promotion kill:decoder postgres/renamings kill-all` | No wrong answer. Both failed `FRESH` and `STATUS_ANSWERS`, at a load of about 150: a subscriber waited up to 3.4 s, and `freshet status` took up to 10.1 s. |
| `2804d54c` | `testing/bugs/run` on `dropped-table-frees-no-room-on-full-disks`, and on the cursors of P73 | The first was ok. The cursors differed. |
| `890bf751` | `--scale 0.02 kill-all empty-disk:source-leader old-copy:store-leader pause:controller-leader@replace partition restore-stores` | Passed |
| `890bf751` | The 134 scripts that showed the bugs of `6086a119` | 133 were ok. One did not reach its question, since transactions are no longer spooled as it expects. |
| `890bf751` | `--postgres` | No wrong answer. `freshet status` took up to 4.9 s, at a load of about 100. |
| `890bf751` | `'transactions/*' 'logins/*' 'impatience/*' probes/views`, and two migrations | Each passed. A time limit ended both runs before their later trials and their final checks. |
| `890bf751` | Six runs of 100 to 130 s of a separate load, whose 21,800 commits were replayed on PostgreSQL. It has savepoints, upserts, replacements and `ALTER TABLE`, under overlapping faults, `apply`, `restore` and `restart`. | None wrong among 42,000 recomputed answers. One query string conflicted, which [has been fixed](../testing/bugs/promise/query-string-that-reads-first-conflicts.py). |
| `9b7d2ac5` | `source-amnesia zombie flip-bits:source-leader kill:source-leader@big-transaction pause:gateway@grants` | Passed |
| `9b7d2ac5` | `--postgres --hold promotion pause:controller-leader postgres/crashes postgres/renamings` | No wrong answer. `freshet status` once took 4.9 s, at a load of about 90. |
| `1b7b3986` | `restore-cluster impatience/fetch-timeout`, and `'probes/*'` but for `network` | Passed |
| `1b7b3986` | `'migrations/*' transactions/replays` | Each passed. A time limit ended the run before its final checks. |
| `6ce9422d` | `transactions/read-then-write transactions/change-nothing store-amnesia kill-all` | Passed |
| `6ce9422d` | `--postgres promotion kill:decoder kill:controller-leader pause:controller-leader kill-all` | No wrong answer. It failed `FRESH` and `STATUS_ANSWERS`, at a load of about 85: a subscriber waited 3.4 s while the controller's leader was dead, and `freshet status` took up to 10.4 s. |
| `6ce9422d` | `testing/bugs/run` on 12 scripts | The six of fixed bugs were ok. Four failed as P9, P45, P61 and P87 say, and those of P59 and P68 failed until `2d84ce52`. |
| `b08bd3f8` | The separate load for 70 s, with bad disks and `apply` | Passed |
| `2d84ce52` | `testing/bugs/run` on 9 scripts | Seven were ok. The others failed as P43 and P61 say. |
| `c253b8b1` | 60 of the 134 scripts that showed the bugs of `6086a119`: those of lost data and security, and most of wrong answers | 58 were ok, and one was not reached, as before. In `power-loss-after-a-spill-loses-the-source`, `up` once had not returned after 40 s, at a load of about 115, though the source's nodes were ready. |
| `c253b8b1` | An hour of random faults, with the seed 311787235 | Passed: 130 faults, and 5 that were not dealt. |
| `768a6029` | Ten faults at full load, with times | No wrong answer. Views were 1.76 s behind at worst, and writers waited 0.88 s. `freshet status` once took 3.2 s. |
| `521853ec`, `72804600`, `d8c77d7c` | 20 runs of a separate load under faults | No wrong answer |
| `8c1eade8` | Four more of those, and one of 42,386 acknowledged writes through 49 kills and 53 pauses | Passed |
| `8c1eade8` | `--postgres` | No wrong answer. It failed `FRESH` and `STATUS_ANSWERS` at a load of 85 to 178, and passed with the same seed on a quiet machine. |
| `8c1eade8` | 58 of the 134 scripts that showed the bugs of `6086a119`: those in `lost`, `security` and `wrong` | 57 were ok, and one was not reached. |
| `8c1eade8` | The other 76 of those scripts, and two runs of ten faults in all | Passed |
| `f0bb6236` | A separate load in three runs: 77 overlapping faults, 34,555 acknowledged writes and 92,270 recomputed answers | Passed |
| `f0bb6236` | Another over one PostgreSQL source, in five runs: 82 faults, 142,000 commits and 302,000 answers | Passed |
| `f0bb6236` | `--scale 0.02` with times and eight faults, `three-failures` and `kill-all` among them, and `--postgres promotion kill:decoder` | Passed |
| `f0bb6236` | Scripts that race DDL with transactions, and store values that can't be held | 20 bugs showed, most with no fault. Each has a script in [bugs/](../testing/bugs), and is fixed. |
| `983a9cb1` | The first of those loads for 110 s: 21 faults, 7,321 acknowledged writes and 19,324 recomputed answers | Passed |
| `7e3b1e53` | `--scale 0.02` with 11 faults, `source-amnesia`, `store-amnesia` and `kill-all` among them | Passed |
| `30f8e0eb` | A holder, a store's leader and a gateway, each killed and paused `@streamed-step` | Passed on a quiet machine. On a busy one, `freshet status` had once taken 3.85 s. |
| `7f5252fe` | `--postgres --hold promotion kill:decoder kill-all postgres/renamings` | Passed |
| `98b75815` | `--scale 0.02 kill:source-leader pause:store-leader@streamed-step kill:worker@replace pause:gateway@grants kill-all`, and the probes `upgrade` and `busy-upstream` | Passed. Time limits were not judged. |
| `3c929e14` | `--scale 0.02` with about 80 runs started as copies: eight faults of workers, leaders and gateways, `kill-all` among them | Passed |
| `ec99b718` | `transactions/read-then-write impatience/hang-up empty-disk:store-leader` | Passed |
| `ec99b718` | `--postgres --hold promotion kill:decoder postgres/renamings` | No wrong answer. `freshet status` took 6.8 s on an overloaded machine. |
| `44b5f33e` | `kill:source-leader partition kill:worker@streamed-step` | Passed. The streamed step took 11.9 s, and a writer waited 4.9 s. Times were not judged. |
| `ce1d3994` | `--scale 0.02 pause:store-leader isolate:store-leader old-copy:store-leader pause:gateway kill-all` | Passed |
| `b457907d` | `--postgres promotion kill:decoder kill:worker kill-all postgres/savepoints` | No wrong answer. `freshet status` took 5.8 s at a load of 170. |
| `d112b881` | A holder, a store's leader and a gateway, each killed and paused `@streamed-step` | Passed |
| `d112b881` | `--scale 0.02` with `worker.checkpoint_rows=0`: four faults of workers, `lag-all` and `kill-all` | Passed |
| `d112b881` | `--postgres promotion kill:decoder kill:worker kill-all postgres/savepoints` | Passed, with times |
| `d112b881` | 92 scripts of fixed bugs over PostgreSQL sources, in `lost`, `wrong`, `hang` and `crash` | All were ok. |
| `d112b881` | The probes `rights`, `churn`, `plans`, `access-paths`, `swaps`, `table-reads` and `paths-and-shapes` | All passed but the last, in which 51 of 30,000 answers differ: `42846` for `42883`, and whether texts such as `1_000` and `0x1f` are valid. |
| `c2f4851c` | `--gateways 5`: six blows to gateways, `replace-view partition resize/gateways`; the probes `many-sources` and `advisory-locks` | Passed. One wait was too long, as P42 says. |
| `c2f4851c` | `--sinks postgres,kafka sinks/kill-holder` | Failed `RECOVERS`: a Kafka sink stood still. `485ae7b7` fixed that. |
| `68566998` | `--sinks postgres 'sinks/*' kill-all slow-cpu/source-leader slow-disk/store-leader` | Passed |
| `68566998` | `table-reads`, and `big-steps` with `OTHER_VIEWS=1 SEED=41`, both with `storage.memory_bytes=2MB` | No wrong answer. The second failed: 16 views had not caught up after 60 s, at a load of 140 to 190. |
| `485ae7b7` | `--gateways 4 --sinks kafka`: the three blows to a holder, `sinks/restart-targets kill-all isolate:gateway` | Passed |
| `29e6961d` | That run of `big-steps` again, to tell slow from stuck | They caught up in 48 s, at a load of 59. That suggests slow, and does not prove it. |
| `29e6961d` | `--scale 0.02`: eight faults, with bad disks of stores and replicas; the probes `sink-tables`, `sink-loads`, `big-steps` and `old-frontiers` | Passed |
| `e3fc7153` | `--gateways 4 --sinks postgres,kafka`: 12 faults in two runs, with holders of steps and of sinks killed and paused, the targets restarted, and `kill-all` | Passed. At a load of about 150, two cuts left a sink 6.3 and 9.3 s behind. In the first, a Kafka sink's old holder noticed its successor only 4.6 s after the lease had moved. |
| `e3fc7153` | `--scale 0.02 slow-cpu/worker lose-packets/source-leader slow-disk/controller-leader partition` | Passed. Views were 1.4 s behind at worst while a node was sick. `status` was so slow that three or four looks at each say little about flapping. |
| `e3fc7153` | `--postgres promotion kill:decoder kill:worker kill-all postgres/savepoints` | Passed, with times |
| `e3fc7153` | The probes `big-steps`, `many-sources`, `joint-commits`, `lost-machines` and `plans` | Passed |
| `5a1436ff` | `big-steps` and `old-frontiers` with `GATEWAYS=5`; `sink-restores`, `hidden-rows` | The last failed, as P103 says. The others passed. |
| `5a1436ff` | `big-steps` with `ROWS=500000`, in which no fault was dealt | No wrong answer, but it failed: the views had not caught up after 60 s, at a load of 80. A second run with thread dumps took 49 s. The store's one loop was reading spilled views row by row. |
| just before `fe59d3c5` | `--sinks postgres upgrade/halfway empty-disk:store-leader upgrade/go-back upgrade/kill-at-raise`; `big-steps` with `STUTTER=1`; `meanings` | The last failed, as P126 says. The others passed. No client can see whether the standby had left off at any of the six kills. |
| just before `fe59d3c5` | `--scale 0.02 --gateways 4 upgrade/pause-at-raise` | A time limit ended the run before the raise, since each gateway took about 50 s to restart. The blows at the raise now begin with a stop. |
| `b7106a67` | `--gateways 5 --sinks postgres,kafka`: five blows to gateways, `partition restore-stores`; `big-steps` and `old-frontiers` with `GATEWAYS=4` | Passed |
| `43502e05` | `upgrade/kill-all-at-raise` | Passed |
| `43502e05` | `--scale 0.02 --gateways 3 --sinks postgres,kafka --random 240`, with the seed 342988671 | Failed `SENT_ONCE`. The broker's log had a commit's markers on the rows' partitions, and no progress. `658ba706` waits for that record before it commits. |
| `51d10ea3` | `plans`, with joins of mixed kinds, `big-steps` with `OTHER_VIEWS=1` on two ranges, `access-paths`, `table-reads`, `big-copies` and `copy-inputs` | Passed |
| `270fa685` | `sink-loads`, `sink-restores`, `sink-tables`, `hidden-rows`, `rights`, `joint-commits`, `meanings`, `lost-machines`, `advisory-locks`, `swaps` and `many-sources` | Passed |
| `270fa685` | `--gateways 4 --sinks postgres,kafka 'sinks/*' kill-all` | It ended before its first fault: `CREATE SINK` timed out on a broker that had just started, at a load of about 200. |
| `270fa685` | The same again | Passed. A blow to its holder put a sink 2.4 to 4.4 s behind. |
| `270fa685` | `--sinks postgres upgrade/halfway kill:controller-leader upgrade/go-back upgrade/pause-at-raise` | Passed |
| `270fa685` | `--postgres`, and `--postgres --hold` | No wrong answer in nine faults each. Both failed `STATUS_ANSWERS`, at a load of about 150: `freshet status` took up to 4.7 s. |
| `270fa685` | `--scale 0.01 --gateways 3 --sinks postgres,kafka --random 3600`, with the seed 805951816, on eight shared cores at a load of up to 300 | Passed: 96 faults, and 3 that were not dealt. It made 5.5 million checks of `EXACT`, and 44 million of `SENT_ONCE`. The median memory of each ten minutes was 7.4 to 9.4 GB. |
| `270fa685` | `--from-release` of 0.3.0, with `upgrade restore-cluster restore-stores resize/shards` | No wrong answer. It failed `RESUMABLE` once: a frontier that was published under two definitions at the upgrade got `72000`. |
| `270fa685` | Eight scripts of fixed bugs; `plans`, `access-paths`, `old-frontiers`, `table-reads`, `big-steps`, `big-copies`, `lines-and-ties`, `copy-inputs`, `outages`, `upstream` and `limits` | All passed but the last, as P57 says. The other scripts in `bugs/`, and `spills/*`, `disks/*` and `postgres/*`, were not run. |
| `270fa685` | `'transactions/*' 'logins/*' 'impatience/*'`, two migrations, and `'probes/*'` but for `network` | Passed |
