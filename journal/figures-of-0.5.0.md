# Figures of 0.5.0

These stood in [the manual](../docs/figures.md), which has their method, until they were measured again. [Its steady load](where-the-time-goes.md#after-getting-the-files-cost-back) has a page of its own.

## Faults

Each row is a `--scenario` of `freshet bench`, and gives the worst freshness of any view unless it says otherwise.
[The checks of the promises](promise-checks.md) have the runs of random faults.

| Scenario | Result | Commit |
| --- | --- | --- |
| `node-loss`, three times in turn with 0.4.1 | 0.47, 0.27 and 0.39 s, against 0.70, 0.26 and 0.58. Commit p99 was 596 to 671 ms, against 32 to 296. | `8da82540` |
| `three-failures` | All views are fresh again after 4.3 s. The run was void. It was [3.2 s at `270fa685`](what-the-files-cost.md#three-failures). | `7fb5827d` |

## Big transactions

Each row gives its options of `freshet bench`, and the worst freshness of any view.

| Statement | Result | Commit |
| --- | --- | --- |
| `--big copy`; `update`, of a million rows | **0.9 s**; **1.5 s**, and the statements took 16 and 24 s. Other commits took up to 0.8 and 1.8 s. [One void run each](big-statements-beside-load.md). Release 0.4.1 gave 4.5 and 2.5 s, and took 5.0 and 6.7 s. | `6e2f9cd4` |
| `--big copy --big-rows 10000000` | **0.9 s**, and the statement took 93 s. Other commits took up to 1.5 s, and reads 0.5 s. One void run. | `15a9621f` |
| `--big delete`, of a million rows | **0.7 s**, and the statement took 10.7 s. One run, void because the driver was late. Release 0.4.1 gave 2.4 s, and took 4.7 s. | `cd1664a6` |

## Many machines

**One firm at ten times Lumen did not hold, and no smaller multiple has been shown to.** These are single runs of `bench --on` with TLS, in three zones, with pipelines of ten, on development builds of 0.5.0.
**Every one is void**, because a driver was late. The machines were virtual, and "stolen" is the share of their time that went to other guests, on average and at worst. [The journal](one-firm-on-machines.md) has the limits that were met.

| Load | Machines | Stolen | Freshness p99 | Worst | Answers |
| --- | --- | --- | --- | --- | --- |
| Ten times: 400,000 commits a second, 5,640 views and 120,000 subscribers | 105 | 13%, 49% | **1.7 s** in the median second | **116 s**, and growing | Not recomputed |
| Three times: 120,000, 1,720 and 36,000, for 5 minutes, on 53 cores | 48 | 14%, 58% | **2.2 s** | **5.2 s** | 327 right, but **7 commits landed late** |
| The same after fixes, but one of three drivers sent half its load\* | 45 | 11%, 62% | **659 and 914 ms** | **2.1 and 8.0 s** | 190 right |
| That run, while a machine of sources or a gateway is lost | | | | **2.5 s**, and 2.8 s for the gateway's clients. **A commit waited 14 s.** | |
| That run, while a zone is lost, and when it returns | | | | **2.9 s**, and 3.0 s for its clients; then **4.5 s** | |
| Lumen, while every group grows to five voters | 15 | 11%, 57% | | 1.2 s. **A commit waited 4.7 s.** | 111 right |
| That run, while each group loses its leader and another voter | | | | 1.2 s | Nothing lost |

\* Its figures are left out: its clients waited up to 12 s, and its answers were not checked. One client of another driver took **11.3 s** to resume, at an unknown fault.
