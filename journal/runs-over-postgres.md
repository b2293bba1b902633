# Runs over PostgreSQL

These are the runs of PostgreSQL sources before 0.4.0. [The manual](../docs/figures.md) has the current figures.

## Figures

Lumen at `--scale 0.5`: 5 million rows, 20,000 commits a second, 600 views and 6,000 subscribers, on three PostgreSQL 18 primaries
with `fsync` on, each with an asynchronous standby. Each column is one run.

| | one machine, reading twice, at `3194ca1` | separate machines, with the hold, at 0.1.0, whose holds came more often |
| --- | --- | --- |
| command | `./freshet bench --postgres --scale 0.5 --seconds 30 --check-every 20` | `./freshet bench --on D --postgres-at ... --hold --scale 0.5 --seconds 45 --check-every 10` |
| commits a second | 19,962 | 20,040 |
| freshness: median, p99, worst | 59, 124, 216 ms | 205, 501, 738 ms |
| commits: median, p99 | 2.6, 44 ms | 5.3, 38 ms |
| wrong answers; phantoms | 0; 0 | 0; 0 |
| capture nodes: cores, peak memory | 1.9, 6.0 GB | 1.4, 5.9 GB |
| machines | 32 cores, shared with other work at a load of about 20 | virtual, AMD EPYC: 8, 4 and 4 cores for the clusters, three of 6 for Freshet, 6 for the load; a commit's round trip takes 2 ms |

With 16 cores or more, the benchmark gives half of them to the servers that it starts. At full size they need more: in one run with the hold at `36dcdb0e`, on 32 cores of a busy host, they made 20,700 of
40,000 commits a second. Freshness was 438 ms at p99 and 768 at worst. [The journal](postgres-speed.md#full-size-with-the-hold) has the command.

The first copy of 20 million rows (1.7 GB) takes 11 to 13 s and 120 CPU seconds on that machine, where four `COPY` sessions take 5 s (`testing/bugs/timed/first-copy-is-slow.py`). It takes 19 s on a virtual machine
whose memory has never been touched, and 23 s if the cluster has only 24 GB.

Without the hold on separate machines, the 300 views over several sources stood still for the whole run and named the remedy.

The benchmark reads each primary's position every 2 ms to know which commits a frontier holds, so its freshness errs on the late side.
The oracle's positions come from a slot of the benchmark's own.

`scripts/postgres-cost` measured what Freshet costs the primaries, at `af1402c`: one-row updates from `pgbench` on three at once, in three runs
of three rounds. The primaries, their standbys and Freshet shared one machine with 32 AMD EPYC cores, so these include the cost of decoding. The first run's host was busy.

| | commits a second, 32 clients each that never pause | lost, in each run | median, at 2,000 a second each | p99 |
| --- | --- | --- | --- | --- |
| without Freshet | 33,700 to 62,700 | | 0.9 to 1.1 ms | 3 to 4 ms |
| followed | 31,500 to 58,400 | 7, 6 and 10% | 0.9 to 1.2 ms | 4 to 6 ms |
| with the hold | 34,400 to 54,400 | a further -9, 2 and 3% | 1.0 to 1.2 ms | 3 to 7 ms |

While the hold's sequence stays armed, a one-row transaction loses about 13%.

The worst freshness of any view when a leader is lost, under `./freshet bench --postgres --scale 0.5` at `03e381b`, in three runs on such a machine. The third's host was busy.

| The node | is killed | is paused |
| --- | --- | --- |
| the controller's leader | 0.7, 0.5, 1.2 s | 1.2, 1.0, 1.5 s |
| the capture node that decodes the busiest source | 0.5, 0.5, 0.7 s | 1.2, 1.3, 1.0 s |

On a machine whose workers had no time to spare, these reached 2.5 s. [The journal](postgres-speed.md) has that, and 40,000 commits a second.

With the hold, and a writer that commits to three clusters in turn, a view over all three was this far behind at worst. The machine was
shared: at a load of about 100 in the first run, and of 100 to 215 in the second, which added 8,000 commits a second.

| Fault | The view over all three | One over the other two | Fresh again after |
| --- | --- | --- | --- |
| `recovery_min_apply_delay = 30s` on one standby | 30.6, 30.9 s | 0.18, 0.6 s | 0.1, 0.1 s |
| one cluster cut off for 20 s | 20.0, 20.0 s | 0.16, 0.22 s | 0.4, 0.6 s |
| a primary crashes, and its synchronous standby is promoted | 0.6, 0.5 s | | |

### The fault checker

[The checker](../testing/checker/POSTGRES.md) passed these faults in one run each way, with no wrong answer. The load was
light: 280 commits a second, seven views and tables of under 100 rows. Everything ran on a busy machine, with PostgreSQL 18
on loopback and `fsync` off. The figures are the worst freshness of any view.

| Fault, at `4a537cb` | `testing/checker/run --postgres` | with `--hold` |
| --- | --- | --- |
| 30 s of standby lag; views over other sources; fresh again after | 30.3 s; 0.22 s; 0.15 s | 30.5 s; 0.09 s; 0.15 s |
| one cluster cut off for 20 s; the same | 20.2 s; 0.07 s; 0.25 s | 20.2 s; 0.14 s; 0.20 s |
| a primary crashes, and its synchronous standby is promoted | 0.42 s | 0.48 s |
| the decoding node or the controller's leader is killed | 0.40 s | 0.43 s |
| a store's leader, a worker or a gateway is killed | 0.26 s | |
| every node is killed and started again | 7.7 s | |

## A big transaction

An `UPDATE` of 3 million rows that takes the server 12 s shows about 8 s after its commit, on a busy machine, and the source's other views fall as far behind. A subscription of PostgreSQL's own takes 20 s.
That is `testing/bugs/timed/big-update-puts-a-postgres-source-behind.py` at `7c618d17`, in two runs on 32 quiet cores. [The journal](postgres-big-transactions.md) has more.
