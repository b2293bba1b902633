# A name that has passed can't be resumed until a write

Script: `promise/name-that-passed-cannot-be-resumed-until-a-write`. Found by `ResumingSimulationTest`, at seed 34 of 52. **Open.**

**How it shows.** A subscriber starts after a swap, or after a function or plain view was replaced. Until its sources have a commit, `AFTER` its own frontier gives `72000`. No row is wrong.

**Cause.** Both meanings may have shown that frontier. So it is for the last frontier of a replaced materialized view, also in an upgrade, if the two definitions' rows differ there.

Two clients then send the same `AFTER` with different rows, and no answer is right for both. So the new meaning needs a frontier of its own. There are two ways:

| Way | Why not |
| --- | --- |
| An empty commit at the swap | A transaction that changed nothing gets no position (P138). |
| An entry with a digest of the meaning, as for [a source that is made again](view-of-a-source-on-a-younger-server-cannot-be-resumed.md) | An ordinary subscriber would get `a:5,freshet.viewpoint:123` and then `a:6`. 0.4.0's manual gives a frontier one position for each source. Programs that split it, compare it with `freshet.last_commit` or check that no entry goes back would break, and only after a swap on a quiet source. The benchmark's subscribers are such programs. |

The second was built, and taken out again. The script passed, and its subscriber got `a:1,freshet.viewpoint:3140162113` and then `a:2`. By the rule of the benchmark's `Subscriber`, that frontier has gone back.
Keeping the entry for good would avoid that, but change every frontier of each name that was ever swapped.

The `72000` costs one load of the view, and every subscriber must handle it anyway. Nothing could help a frontier that an earlier release has shown.
