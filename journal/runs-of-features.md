# Runs of single features

These were measured before 0.4.0, each when its feature was built. [The manual](../docs/figures.md) has the current figures.

## Lumen at `32bb01bb`

```sh
./freshet bench --json --seconds 60 --check-every 20
```

Commit `32bb01bb` and the last release took turns, three times each, at full size on a virtual machine of 32 AMD EPYC vCPUs that ran nothing else.
All nodes shared one disk. Every run made 40,000 commits a second, and found no wrong answer.

It takes 30% less CPU and memory than the release, and its views are as fresh. Commits wait longer.

| | `32bb01bb` | `24e90e26` |
| --- | --- | --- |
| freshness p50, ms | 40, 39, 39 | 43, 41, 42 |
| freshness p99, ms | 70, 69, 71 | 78, 71, 74 |
| worst freshness, ms | 127, 117, 156 | 168, 174, 190 |
| commit p99, ms | 25, 24, 25 | 19, 14, 18 |
| read p99, ms | 16, 16, 15 | 19, 13, 15 |
| fill, s | 18, 17, 17 | 28, 19, 22 |
| cores, all nodes | 11.2, 11.0, 11.2 | 16.2, 15.6, 16.1 |
| memory, GiB | 25.0, 26.3, 26.1 | 36.2, 39.7, 37.8 |

| medians by role | cores | at `24e90e26` | peak memory, MB | at `24e90e26` |
| --- | --- | --- | --- | --- |
| gateways | 4.3 | 6.2 | 1,795 | 5,242 |
| workers | 2.9 | 3.7 | 8,816 | 10,514 |
| sources | 1.6 | 3.0 | 6,911 | 11,748 |
| stores | 1.5 | 2.2 | 3,737 | 5,037 |
| replicas | 0.6 | 0.7 | 4,256 | 5,395 |

The controller takes 0.2 cores, and the driver, which is not counted, 3.3.

### Other loads and scenarios

At full size and on earlier commits, `node-loss`, `exploding-join` and [`rolling-restart`](bugs/rolling-restart-puts-views-behind.md) each kept their limits in three runs.
`bulk-load` and `three-failures` [miss theirs](bugs/time-limits-at-full-load.md). The rest have only single runs, of earlier commits. Other rates, replay lag, the second workload and TLS are among the [earlier figures](earlier-figures.md).

## Starting a cluster

`./freshet up` on an empty folder, from the release archive, until the cluster serves. It starts about 30 JVMs, so the time is all CPU.

| machine | seconds |
| --- | --- |
| 16 cores of a busy 32-core machine, three runs | 6.7 to 6.9 |
| a virtual machine with 8 slower cores, three runs | 8.1 to 8.5 |
| 4 of its cores, five runs | 9.8 to 11.2 |
| 2 of its cores, two runs | 29 to 30 |

These are with a file of shared classes, without which 8 cores take 13 s. The first start makes it, if it may write to `lib`. It takes 76 MB, and is
made again for each JDK.

## Installing on three machines

[The steps](../docs/start/install.md#three-machines) were followed on three virtual machines with 2 cores and 8 GB each, where the nodes took about 30 s to start.
Those machines don't boot with systemd, so the unit was checked with `systemd-analyze verify` (systemd 252), and its
command was run by hand as the user `freshet`. The unit's sandbox has not been run.

## COPY

Loading 2 million rows of seven columns (122 MB of CSV) into an empty table with psql's `\copy`, commit included, four times on a new cluster:

| machine | the first load, rows a second | the next three |
| --- | --- | --- |
| 16 cores of a busy 32-core machine | 380,000 | 630,000 to 750,000 |
| a virtual machine with 8 slower cores | 240,000 | 350,000 to 410,000 |

## Changing a live system

Each figure is from one run of `./freshet bench --scenario S` at full load, with the cluster and the load on one 32-core
machine that had other work to do (load average 45 to 110).

| `S` | What happens | Takes | Worst freshness of the 600 views |
| --- | --- | --- | --- |
| `new-join` | 5 million shipments are joined to 4 million orders, into a view of 5 million rows | 12.2 s | 0.59 s |
| `live-changes` | A column is added to 5 million shipments, and later dropped | 0.1 s, 0.2 s | 0.38 s |
| | A three-way join and a view of 384,000 groups are replaced, with their dependents | 3.3 s, 1.8 s | the same run |
| `exploding-join` | A join explodes, and is moved out of its group | | **2.52 s**; its neighbour in the group 1.24 s |

The last misses the limit of 2 s. The spike came while the view was being filled again on the same workers, and its cause is not known.

`bench/serving.py` times reads of one big view beside PostgreSQL. [The journal](reads.md#figures) has the one run so far.
`bench/tpch.py` and `bench/plans.py` time fills and one-off queries.

## The console with 6,000 views and 1,000 nodes

| | median | worst of 20 |
| --- | --- | --- |
| Loading the page, until it is drawn | 199 ms | 239 ms |
| Searching the views | 13 ms | 16 ms |
| Sorting them | 17 ms | 27 ms |
| Scrolling them | 16 ms | 51 ms |
| The page's work in each second | 43 ms | 64 ms |
| The gateway's answer to the page (42 kB compressed) | 18 ms | 29 ms |
| A scrape (1.6 MB, or 93 kB compressed) | 149 ms | 348 ms |

Measured in headless Chromium without a GPU, on a 32-core machine that other work kept at a load of 30 to 50. The views
are Lumen's, ten times over, on empty tables. The nodes beyond a small cluster's share one JVM: they send real heartbeats,
and compute nothing.

```sh
mvn -pl testing/e2e -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=ConsoleBenchmark
```

## SQL against PostgreSQL

One long run, spread over several builds, had 1,030,102 random cases agree in 32 million comparisons. About 4,300 more were
skipped, most because PostgreSQL folds a constant that fails. One differed: PostgreSQL's `last_value` contradicts its manual
under `EXCLUDE TIES`, and that form is refused.

PostgreSQL's regression queries, before JSON paths and shapes were added:

| Of 12,443 queries | Release 0.1.0 | Later |
| --- | --- | --- |
| Right | 4,405 | 5,099 |
| Refused by both | 2,438 | 2,473 |
| Different only in ties, in an order that is left open, or in the last places of floats | 37 | 47 |
| About the server itself, or functions and types that the file makes | 897 | 954 |
| Refused with `0A000`, mostly for JSON paths, text search, geometry, multiranges and XML | 3,654 | 3,870 |
| Wrong | 37 | 0 |
| Given another error, where PostgreSQL answers | 940 | 0 |
| Accepted, where PostgreSQL refuses | 35 | 0 |
