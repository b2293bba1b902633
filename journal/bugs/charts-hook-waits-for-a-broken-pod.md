# The chart's hook waited for the pod that it was to mend

Script: `hang/charts-hook-waits-for-the-pod-that-it-is-to-mend`, which is its test. A model testing the operator's tools found it.

**How it showed.** While one pod couldn't start, `apply --only-shrink` never ended, so no upgrade or rollback began.

**Cause.** `apply` waits for every node that has ever joined, so that an interrupted one can be run again.

**Fix.** With `--only-shrink` it waits for them only if something is to drain.
