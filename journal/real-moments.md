# Real moments

## The problem

A view that equals a recomputation at its frontier can still be wrong: it may join one source's present to another's
past. An experiment before any code, on three PostgreSQL servers, showed it without any fault. Reading the three
heads once, in parallel, gave an impossible state in 183 of 5,792 tries at 29,200 commits a second. Reading twice never
did, but across a network only 1.2% of tries succeeded. With a brief hold on acknowledgements, all did.

So safety rests on the second reading, and the hold only buys success. What was left to decide was when to hold, and
what to do about a source that is slow.

## Options

**Sample once.** The simulation finds an unreal frontier in 3 of 40 seeds
(`testing/checker/mutations/real-moments.patch`).

**Hold on every attempt**, or **hold only after three attempts without one have failed** (commit 48efbed,
`moments.free_attempts=3`). Lumen at scale 0.05, 2,000 commits a second, 30 s a run, alternately on one 8-core machine
with the C1 compiler only. The machine was nearly saturated and got slower from run to run.

| | freshness p50 | freshness p99 | commit p50 | commit p99 | controller, cores |
| --- | --- | --- | --- | --- | --- |
| always hold | 47, 60, 63 ms | 97, 138, 180 ms | 8.5, 13.4, 14.4 ms | 38, 49, 56 ms | 0.25 to 0.28 |
| hold after failures | 58, 61, 73 ms | 126, 126, 174 ms | 11.5, 12.5, 16.5 ms | 43, 49, 69 ms | 0.29 to 0.30 |

Even at a twentieth of the full rate, about half of the moments needed the hold after three failed tries. Commits
gained nothing that these runs can show, and each failed try costs a round of every source's quorum. At the full rate
fewer tries would succeed; that was not measured. **We hold on every attempt.**

## A slow source

The first idea was to drop any moment that is behind the log on any source, which keeps the log simple. But a slow
source's attempt always ends after newer moments of the prompt sources, so views that join the two would starve. Hence
the rule that a moment *serves* only the sets of sources for which it is not behind.

Asking all sources at once would hold the prompt ones for the slow one's round trip. A patient attempt asks the slow
ones first. With one of three sources up to 100 ms away, the simulated others still get over 350 of 400 moments and have
under an eighth of their commits held (`MomentFinderTest`).

## Wrong guesses

- We first gave a moment its time when it reached the log, raised so that it never went back. A late moment then has
  older positions and a later time than its neighbour, so two frontiers that include `time` were not ordered. Time is
  now read between the rounds, like a position.
- We thought that idle attempts were free. With no view and no commit, 25 nodes used 1.4 cores, because round two wakes
  every voter. An idle controller now only glances at the primaries: 30 nodes with two views used 0.8.
