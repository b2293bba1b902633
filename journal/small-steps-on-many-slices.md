# Small steps on many slices

## The problem

[Slices](slices.md) made big steps wide, and took Lumen's workers from 3.7 cores to 5.5. We first suspected the pool's wake-ups. But one thread with no pool shows it too.
`query/dataflow/benchmark Lumen 0.5 N`, with 1,600 commits to a step, one run each, side by side:

| slices | 1 | 4 | 16 |
| --- | --- | --- | --- |
| µs a commit | 17 | 23 | 43 |

Sixteen slices of six groups are 7,700 operators, and each gets a few dozen rows every 40 ms. By then it has left the cache. The extra 26 µs come to
5 µs for each operator and step, or about thirty misses that each wait for the last.

## Options

µs a commit and CPU-seconds of the fill, on 16 slices at scale 0.3. One run each, side by side on a busy machine; each row includes those above it.

| | commit | fill |
| --- | --- | --- |
| Before | 38.7 | 23.5 |
| **One buffer for all of a stage's exchanges**, dealt out at its end, in place of a builder, a batch and a parcel for each exchange and slice. Only operators that hold changes are flushed. | 35.9 | 19.6 |
| **Working arrays belong to the thread** (`Scratch`), in place of the operator (`ed12794b`) | 29.2 | 17.7 |

On one slice the two together read 18.9 against 16.7. Code that had not changed was slower by as much in that process, so we took it for noise, and did not run it again.

We expected more of the first and less of the second. The profile had charged the exchange for misses that were only the first touch of something cold.

| not built | why |
| --- | --- |
| Scratch shared by a slice's operators, by their depth in the plan | It would still be cold once for each slice and stage. |
| One set of operators over state that is cut into stripes | The right end: a small step would cost what one slice does. But partial aggregates and broadcast joins keep state wherever a row was read, so every row would have to carry its slice. |
| A narrow holder, and a wide standby that takes over for big steps | Every big step would be a takeover. |

## How many slices, and how many threads

Full Lumen on a quiet 32-core EPYC, with six workers and both changes. One run for each number of slices, in which the settings took turns every 5 s. Cores are the workers',
without compilers, collectors and spare threads.

| work that gets another thread | 16 slices: cores, freshness p50 | 8 slices |
| --- | --- | --- |
| **1 ms** | 3.28, 39 ms | 2.61, 39 ms |
| 3 ms | 3.17, 44 ms | 2.48, 40 ms |
| 8 ms | 2.94, 44 ms | 2.47, 42 ms |

Fewer threads save little and are staler. Fewer slices save 0.7 cores, and the fill took no longer. So **big groups get 8 slices where together they have one for each core**, and 16 otherwise.
Four transactions of a million rows took 2.9, 2.4, 2.4 and 2.3 s to show with 8, and 3.1, 2.7, 2.2 and 2.2 with 16 (one run each).
