# A name that has passed can't be resumed until a write

Script: `promise/name-that-passed-cannot-be-resumed-until-a-write`. Found by `ResumingSimulationTest`, at seed 34 of 52. **Open.**

**How it shows.** A subscriber starts after a swap, or after a function or plain view was replaced. Until its sources have a commit, `AFTER` its own frontier gives `72000`. No row is wrong.

**Cause.** Both meanings may have shown that frontier. So it is for the last frontier of a replaced materialized view, also in an upgrade, if the two definitions' rows differ there.

**A design, not built.** Give just those frontiers a viewpoint entry, with a digest of the objects and editions that the names stand for. That worked for [a source that is made again](view-of-a-source-on-a-younger-server-cannot-be-resumed.md).
It changes the form of ordinary subscriptions' frontiers, so the checker and the benchmark must first learn to ignore the entry.
