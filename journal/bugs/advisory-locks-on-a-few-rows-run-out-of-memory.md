# Advisory locks on a few rows ran out of memory

**Found by** a model testing the fixes of advisory locks (`sql/advisory-locks-on-a-few-rows-run-out-of-memory`).

**How it showed.** Locking 50 of 100,000 rows gave `54000`. 0.4.0 has it too.

**Cause.** The query is run again after each call. What a run claims is given back only when its statement ends, so the runs' claims added up.

**Fix.** `KeptInputs.tryOut` gives back each run's claim, but for the rows that are kept for the next.

**Test.** `KeptInputsTest`.

**Cost.** None. The query is still run once for each lock.
