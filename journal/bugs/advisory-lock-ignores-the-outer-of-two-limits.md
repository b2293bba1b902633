# An advisory lock ignores the outer of two limits

A model testing the fixes of advisory locks found it, and `advisory-lock-under-an-offset-that-is-a-parameter-takes-every-row`.

**How it shows.** A query that returns one job holds the locks of all twenty, so the next session gets none.

**Cause, by reading.** Only the nearest limit bounds the locks. `ActingCalls.isLimit` also knows a limit with a parameter only by a `coalesce`, which a constant limit loses to folding.

**Fix and cost.** See [the new design](../advisory-locks-under-limits.md).

**Test.** The two scripts, and `LocksUnderLimitsTest`.
