# The first version, and what changed since

The tag `first-version` is commit `42568d735f9f17db461096b0eae2a8c3ae65e99f`. Later versions are measured against it.

## At full size

We ran `./freshet bench --json --seconds 240` on the tag and on commit `e25a4c508519d829e4fbae5cab445791609e05f6`,
alternately, three times each, on new seeds, with no run discarded. [The manual](earlier-figures.md) describes
the machine. Each commit ran its own driver and its own defaults, so the differences include changes to the driver.

| | first, run 1 | first, run 2 | later, run 1 | later, run 2 | later, run 3 |
| --- | --- | --- | --- | --- | --- |
| seed | 489641329 | 881590058 | 1555387145 | 49983960 | 1074180772 |
| commits a second | 39,993 | 40,028 | 40,014 | 39,983 | 40,019 |
| freshness p50, ms | 23.3 | 30.7 | 35.1 | 33.3 | 31.1 |
| freshness p99, ms | 119.0 | 98.6 | 77.1 | 163.6 | 73.4 |
| worst freshness, ms | 641.7 | 486.5 | 201.3 | 675.3 | 276.8 |
| p99 of the worst view, ms | 545.3 | 364.9 | 119.0 | 463.5 | 181.4 |
| commit p50, ms | 52.4 | 4.5 | 5.4 | 5.0 | 4.1 |
| commit p99, ms | 1,417.7 | 48.0 | 27.4 | 16.2 | 12.4 |
| commit send delay p99, ms | 1,375.7 | 26.2 | 12.8 | 4.7 | 3.3 |
| read p99, ms | 34.1 | 19.7 | 24.0 | 16.1 | 10.2 |
| delivery stage p99, ms | 76.5 | 66.3 | 38.0 | 133.7 | 43.8 |
| load, s | 27.7 | 17.8 | 20.6 | 19.2 | 19.7 |
| fill, s | 23.0 | 16.4 | 21.6 | 17.1 | 18.7 |
| nodes' cores | 17.34 | 17.43 | 15.93 | 16.86 | 16.54 |
| nodes' memory, MiB | 78,553 | 63,826 | 50,677 | 49,916 | 49,051 |
| driver's memory, MiB | 26,575 | 26,550 | 2,855 | 2,843 | 2,846 |
| views checked | 600 | 600 | 600 | 600 | 600 |
| wrong, phantoms | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

**The first version's third run failed**, and has no result. In its last 11 seconds it made about 40,000 commits a
second, but each second's freshness p99 was 2.3 to 5.3 s. Then a gateway's port refused the connection for the final
check. The nodes' logs weren't kept, so we don't know the cause.

In the first version's run 1, commits waited over a second in the driver before they were sent. Freshness is timed from
the acknowledgement and leaves that wait out, so that run's freshness isn't comparable with the others'.

What the runs show:

- Memory, cores and commit p99 are lower in every later run than in either finished run of the first version.
- Freshness p99 has no clear gain: two later runs are better than both of the first version's, and one is worse.
- Freshness p50 is a little higher in every later run.
- Load and fill are within the first version's range.

The first version didn't hold full load reliably, and we made no alternating runs at a lower one.

## At a tenth of the size

One run of the tag, `./freshet bench --scale 0.1 --seconds 60`, on a busy 32-core machine:

| commits a second | freshness p50 | p99 | worst | commit p99 | views checked | wrong | phantoms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,991 | 26.7 ms | 107.5 ms | 279 ms | 11.7 ms | 600 | 0 | 0 |
