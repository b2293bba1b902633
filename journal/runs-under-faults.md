# Runs under faults

These are the checker's timed runs before 0.4.0. [The manual](../docs/figures.md) has the current figures.

## What each fault cost

Times are in seconds: the median and the worst of each row's runs. *Freshness* is the longest that a subscriber was behind, and
*writes* the longest that a writer waited. *Recovery* runs from the fault's end until clients are current.

| fault | what clients see | runs | freshness | writes | recovery |
| --- | --- | --- | --- | --- | --- |
| None |  | 2 | 0.17, 0.19 | 0.26, 0.29 | at once |
| A source's leader is killed, paused or cut off | Commits in flight may get `40003` | 5 | 0.66, 0.69 | 0.58, 0.63 | at once |
| The controller's leader is killed, paused or cut off | Views pause | 1 | 0.51 | 0.22 | at once |
| A store's leader is killed, paused or cut off | Its views pause | 5 | 0.46, 0.62 | 0.23, 0.30 | at once |
| A follower, a replica or a capture node is killed, paused or cut off | Usually nothing | 34 | 0.12, 0.20 | 0.23, 0.36 | at once |
| A worker is killed, paused or cut off | Its views pause | 6 | 0.70, 0.71 | 0.29, 0.42 | at once |
| A worker is stopped for 40 s with a delta in hand | The same. Its delta is refused | 2 | 0.70, 0.72 | 0.25, 0.28 | at once |
| A gateway is killed, paused or cut off | Its clients resume on the other, within 1.86 s | 14 | 0.11, 0.48 | 0.26, 0.60 | at once |
| A node returns with an empty disk, an old copy, a torn tail or flipped bits, or is replaced | As if it had been killed | 62 | 0.19, 0.75 | 0.23, 0.40 | at once |
| One node fails during a big transaction, a fill, a checkpoint or a change to the catalog | The same as without | 66 | 0.32, 1.00 | 0.27, 1.19 | at once |
| One node fails during a takeover | The same | 19 | 0.36, 1.63 | 0.29, 0.41 | at once |
| One replica lags 30 s | Nothing | 2 | 0.17, 0.19 | 0.23, 0.23 | at once |
| Both replicas of a source lag 30 s | Its views stall and name them. Others stay within 0.23 s | 2 | 31, 31 | 0.23, 0.25 | 0.50, 0.60 |
| A source is cut off for 20 s | Its views stall and name it, and its writers wait. Others stay within 0.26 s | 2 | 22, 22 | 4.7, 4.8 | 0.91, 0.96 |
| Those two and the stopped worker at once | Both. Others stay within 1.53 s | 2 | 43, 43 | 4.6, 4.6 | 1.9, 2.0 |
| A voter is wiped while the leader is paused for 8 s | Its group stops, and if that is a source, its writes | 7 | 8.3, 8.7 | 0.25, 0.36 | at once |
| The controller is down for 12 s, while a source's replicas lag | Every view stalls, and reports its true lag | 2 | 31, 32 | 0.43, 0.56 | 0.65, 0.95 |
| Every node is paused for 10 s | Everything waits | 2 | 10, 10 | 10, 10 | 1.36, 1.36 |
| Every node is killed | Connections break | 4 | 27, 31 | 21, 23 | 25, 30 |
| 5 million rows are loaded in one transaction, then truncated | Each appears at once | 1 | 0.62 | 0.66 | at once |
| Subscribers stop reading for 40 s | They catch up with no gap. Others see nothing | 5 | 0.10, 0.21 | 0.27, 0.38 | at once |

## Method

The [checker](../testing/checker/README.md) is an ordinary client, written from the documents and not from the engine's code. It
judges every answer that its own clients get against DuckDB and against each promise, and all 600 Lumen views at the end
of a run. It has caught each of six safety rules being removed, and the late commits and false lag of release 0.1.0.

The table is of three runs of random faults, of 53 to 60 minutes: Lumen at a tenth and a twentieth of its size at commit `9b8c063`, and
a twentieth at `9fbfad4`. Each cluster had default settings on five virtual machines of 8 cores, and the clients had a sixth. Three held
the voters and replicas, and two the workers and gateways.

```sh
testing/checker/run --cluster FILE --host NAME --start TIME --scale 0.05 --seed 107 --random 3600    # on each machine
```

**The hour at `9fbfad4` passed**: 88 faults broke no promise and no time limit, and memory and disk stayed level on every machine.
The other two had no wrong answer, and one miss each. The [journal](hour-of-faults.md) has every run.

These were run once each:

| fault | commit | result |
| --- | --- | --- |
| 36 named faults of every kind, backups and restores among them | `c915416` | No wrong answer. On six machines every time limit held. |
| A rolling restart, and workers, gateways, replicas and shards that join and drain | `c915416` | Passed, with the time limits |
| Machines lose power, and return with old, empty or full disks. Then all do, and one returns with torn ones | `c915416` | Every answer was right |
| 35 kills and bad disks during compactions and checkpoints, with tables and views on disk | `779b418` | Every answer was right |
| A holder, a store's leader and a gateway, each killed and paused in the middle of a streamed step | `30f8e0eb` | Every answer was right. Subscribers had the 400,000 rows 2.3 to 2.5 s after their commit where the holder failed. |
| 22 faults on workers' checkpoints, with `standbys=0` | `72310cf` | Every answer was right |
| Five kills while the folders of release 0.1.0 are taken over | `e1d5ab4` | Every answer was right |
| [PostgreSQL sources](../testing/checker/POSTGRES.md) through standby lag, a cut, a promotion and kills, with the hold and without | `3e5b001` | Every answer was right |

### Known misses

- No hour has passed at more than a twentieth of Lumen. At a tenth, one machine's disk grew by 28% after big transactions, which replicas keep for 15 minutes.
- With all nodes and the clients on one saturated machine of 8 cores, a writer waited 1.04 s, and `freshet status` took 3.8 s. The limits are 1 and 3 s. With one of four machines away, writers waited 2.3 s.
- At full load, in [the benchmark's scenarios](../docs/reference/benchmark.md#scenarios), views took 5.9 s to catch up after all three failures, where the limit is 5 s. They were 3.8 s behind after a `COPY` of a million rows, 2.9 s after an `UPDATE` and 3.6 s after a `DELETE`. Those are [single, traced runs](streaming-big-steps.md#figures) of `30f8e0eb` on 32 cores.
  The journal has [those runs](bugs/time-limits-at-full-load.md).
