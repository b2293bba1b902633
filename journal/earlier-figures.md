# The benchmark at `2abe9e0` and before

These are of commit `2abe9e0`, with default settings, unless a row says otherwise. All nodes and the driver shared one
virtual machine that ran nothing else: 32 AMD EPYC vCPUs, 126 GiB, JDK 25. Nodes talked over loopback. The host had other
tenants, and **steal** is how many vCPUs were waiting for it, on average. Latencies follow it closely.

## Full load

`./freshet bench --json`, three times on new seeds: 10.1 million rows, 600 views and 12,000 subscribers for 5 minutes. Each
run checked 600 views, 300 reads and 1,200 subscribers' sums, with no wrong answer and no phantom.

| | median | range | target |
| --- | --- | --- | --- |
| commits a second | 40,017 | 39,989–40,024 | 40,000 offered |
| freshness p50 | 40.4 ms | 40.1–43.8 | 50 ms: met |
| freshness p99 | 74.4 ms | 73.9–88.1 | 200 ms: met |
| worst freshness | 319 ms | 302–329 | 2 s: met |
| p99 of the worst view | 171 ms | 169–189 | 400 ms: met |
| commit p50 | 4.4 ms | 4.2–6.2 | |
| commit p99 | 37.5 ms | 29.1–69.2 | 10 ms: **missed** |
| commit send delay p99 | 15.5 ms | 11.9–44.6 | |
| read p50 | 2.5 ms | 2.2–3.6 | |
| read p99 | 21.5 ms | 20.3–32.4 | 10 ms: **missed** |
| fill | 18.8 s | 18.5–19.6 | 30 s: met |
| cores, all nodes | 15.05 | 14.81–15.15 | 16: met |
| memory, the sum of the roles' peaks | 44.7 GiB | 43.8–45.7 | 48 GiB: met |
| steal | 0.29 | 0.28–1.05 | |

| role | cores | peak memory, MiB |
| --- | --- | --- |
| gateways | 6.03–6.15 | 4,096–4,349 |
| sources | 3.32–3.51 | 12,348–14,049 |
| workers | 2.77–2.81 | 13,767–13,823 |
| stores | 1.81–1.87 | 8,397–8,524 |
| replicas | 0.58–0.59 | 5,307–5,363 |
| controllers and capture nodes | 0.26 | 816–827 |
| driver, not counted above | 3.55–3.66 | 2,690–2,860 |

| stage | p50, ms | p99, ms |
| --- | --- | --- |
| `moment` | 4.1–4.7 | 12.5–16.4 |
| `gate` | 1.3–1.5 | 9.4–10.8 |
| `compute`, with standbys' longer steps | 3.1–3.5 | 28.7 |
| `exchange` | 3.1–3.5 | 18.9–21.8 |
| `apply` | 3.5–4.1 | 12.5–14.3 |
| `delivery` | 0.8–1.2 | 12.5–21.8 |

## Other loads

![Freshness against load](figures/freshness.svg)

`bench/driver/plot.py journal/figures/load.jsonl` draws it, with the median run above. Each row below is one run.

| options | commits a second | freshness p50, p99, worst, ms | commit p99, ms | cores | steal |
| --- | --- | --- | --- | --- | --- |
| `--rate 20000 --seconds 30` | 20,000 | 43, 100, 201 | 81 | 13.8 | 1.6 |
| `--rate 60000 --seconds 30`, still draining its warm-up | 67,463 | 71, 238, 600 | 5,134 | 17.8 | 1.5 |
| `--rate 80000 --seconds 30`, falling behind | 72,786 | 62, 219, 455 | 17,985 | 18.1 | 0.4 |
| `--replay-lag 50 --seconds 60` | 40,072 | 96, 158, 403 | 108 | 14.9 | 1.4 |
| `--workload chorus --seconds 60`, in 26 GiB | 10,015 | 39, 67, 212 | 11 | 9.9 | 0.7 |

With replay lag, the target of 100 ms, 250 ms and 2 s is met. The target of 120,000 commits a second is **missed**: past
about 70,000 commits queue, while views stay fresh. The highest rate shown to hold for 5 minutes is 40,000.

## Against the first version

The [first version](first-version.md) and this one in turn, three times each on new seeds, with
`--scale 0.25 --seconds 20 --warm-up 15`. Both held 10,000 commits a second.

| | first version | this one |
| --- | --- | --- |
| freshness p50, ms | 31, 27, 28 | 35, 37, 37 |
| freshness p99, ms | 125, 46, 65 | 59, 66, 63 |
| commit p99, ms | 74, 12, 32 | 8, 20, 13 |
| read p99, ms | 41, 8, 16 | 7, 12, 9 |
| workers' cores | 3.3, 2.5, 2.8 | 1.6, 1.5, 1.5 |
| all nodes' cores | 13.3, 10.9, 11.9 | 9.9, 10.7, 10.1 |
| memory, GiB | 31, 26, 25 | 20, 20, 19 |
| steal | 2.2, 0.3, 1.7 | 0.1, 1.8, 0.9 |

## Scenarios and TLS

One run each at full load, on earlier commits with up to two key ranges for the busiest group, which now has three. Other
work kept this 32-core machine at a load of 25 to 135, so they understate a quiet one. `bulk-load` is the exception: it ran
alone, at `09d8f19`. Every answer was right.

| | measured | target |
| --- | --- | --- |
| `hot-row` | full rate, worst freshness 135 ms | 2 s: met |
| `node-loss` | full rate, worst 1.2 s; a killed gateway's subscribers 3.5 s | 2 s and 5 s: met |
| `zombie` | 0.8 s at the takeover, 1.2 s at worst | 2 s: met |
| `partition` | fresh 5.4 s after the cut ends | 5 s: **missed** |
| `bulk-load` | fresh 6.6 s after the lag ends. The `COPY` itself puts views at least 6.6 s behind, and commits up to 1.3 s. | 5 s: **missed** |
| `reconnect`, with TLS | all current in 3.3 s; the machine was overloaded, and commits queued throughout | 5 s: met |
| `steady`, with `client_tls` and `link_tls` on | freshness p50 36 ms, p99 71 ms; 12.9 cores, against 11.5 in a run without | |

## Lumen at `983a9cb`

```sh
./freshet bench --json --warm-up 30 --seconds 30 --check-every 40
```

Commit `983a9cb` and release 0.2.0 took turns, three times each on new seeds, at full size on a virtual machine of 32 AMD EPYC vCPUs that ran nothing else.
Every run held 40,000 commits a second, recomputed 53 answers, and found none wrong and no phantom. Steal is how many vCPUs were waiting for the host, on average.

| | `983a9cb` | `6086a11` |
| --- | --- | --- |
| steal | 0.02, 0.01, 0.11 | 0.12, 0.04, 0.07 |
| freshness p50, ms | 41, 40, 42 | 41, 41, 41 |
| freshness p99, ms | 70, 68, 73 | 72, 72, 72 |
| worst freshness, ms | 111, 117, 128 | 152, 174, 156 |
| commit p99, ms | 12, 13, 17 | 13, 15, 14 |
| read p99, ms | 12, 12, 16 | 13, 14, 16 |
| fill, s | 22, 21, 21 | 28, 20, 20 |
| cores, all nodes | 15.6, 15.0, 15.7 | 15.1, 15.5, 15.2 |
| memory, GiB | 35.8, 37.0, 35.8 | 34.6, 35.9, 36.3 |

### By role and stage, at an earlier commit

```sh
./freshet bench --json --warm-up 50 --seconds 45 --check-every 20
```

Commit `8bacb65` and release 0.1.0, `1a5ff21`, took turns, three times each on new seeds, with default settings: 10.1 million rows, 600 views and
12,000 subscribers. Every run held 40,000 commits a second. Each recomputed one sample in 20, about 105 answers, and found none wrong and no phantom.

All nodes and the driver shared one virtual machine that ran nothing else: 32 AMD EPYC vCPUs, 126 GiB, JDK 25. Nodes talked over loopback. The host had other
tenants, and **steal** is how many vCPUs were waiting for it, on average. Latencies follow it closely. It fell from each run to the next, so
the runs are listed in order, and only the third of each had a quiet host.

| | `8bacb65` | `1a5ff21` | target |
| --- | --- | --- | --- |
| steal | 1.33, 0.66, 0.03 | 2.02, 1.01, 0.11 | |
| freshness p50, ms | 57, 46, 40 | 52, 45, 40 | 50: met in two runs |
| freshness p99, ms | 140, 98, 71 | 127, 85, 69 | 75: met only on the quiet host |
| worst freshness, ms | 313, 215, 160 | 319, 255, 117 | 500: met |
| p99 of the worst view, ms | 266, 183, 142 | 254, 127, 86 | 400: met |
| commit p50, ms | 12.1, 8.2, 5.5 | 14.0, 7.0, 4.0 | |
| commit p99, ms | 73, 35, 14 | 103, 41, 14 | 10: **missed** |
| commit send delay p99, ms | 51, 14, 3 | 75, 22, 5 | |
| read p50, ms | 8.7, 3.7, 1.6 | 7.4, 4.1, 1.9 | |
| read p99, ms | 73, 30, 11 | 63, 29, 14 | 10: **missed** |
| load, s | 19, 19, 17 | 29, 21, 19 | |
| fill, s | 27, 24, 21 | 25, 21, 20 | 30: met |
| cores, all nodes | 15.4, 14.7, 14.5 | 14.9, 15.3, 15.5 | 10: **missed** |
| memory, the sum of the roles' peaks, GiB | 33.2, 34.1, 34.5 | 39.5, 38.7, 38.4 | 48: met |

Memory is an eighth lower than in the release. The cores' ranges overlap: gateways and sources take fewer, and workers more. In each pair of runs, p99 freshness and
the worst view's were higher than the release's, though the host was quieter.

| role | cores | at `1a5ff21` | peak memory, MiB | at `1a5ff21` |
| --- | --- | --- | --- | --- |
| gateways | 5.50–5.70 | 5.97–6.29 | 4,536–4,732 | 4,084–4,162 |
| workers | 3.34–3.81 | 2.85–2.88 | 9,494–9,598 | 13,348–16,143 |
| sources | 2.82–2.92 | 3.22–3.61 | 8,616–9,859 | 8,694–9,876 |
| stores | 1.87–1.93 | 1.85–1.89 | 5,022–5,079 | 5,674–5,872 |
| replicas | 0.60–0.72 | 0.58–0.63 | 5,258–5,514 | 4,984–5,361 |
| controllers and capture nodes | 0.26–0.33 | 0.26–0.28 | 765–940 | 789–807 |
| driver, not counted above | 3.72–3.87 | 3.50–3.72 | 2,712–2,922 | 2,455–2,946 |

| stage, at `8bacb65` | p50, ms | p99, ms |
| --- | --- | --- |
| `moment` | 3.5–7.1 | 10.8–18.9 |
| `gate` | 1.3–1.8 | 8.2–14.3 |
| `compute`, with standbys' longer steps | 4.1–4.7 | 28.7–38.0 |
| `exchange` | 2.7–4.7 | 21.8–33.0 |
| `apply` | 4.1–6.2 | 12.5–18.9 |
| `delivery` | 1.0–2.7 | 7.1–38.0 |
