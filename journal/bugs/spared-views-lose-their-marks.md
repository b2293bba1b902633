# A run of dbt kept a model's old query, and its threads conflicted

Scripts: `wrong/dbt-run-keeps-a-models-old-query` and `promise/dbt-threads-conflict-over-a-spared-view`. Found by a model testing [open trades](../open-trades.md), which caused both. Only the titles were kept, so the scripts are reconstructions.

**How it showed.** A changed materialized model behind two unchanged views was skipped by `IF NOT EXISTS`. Two models with a common dependent gave `40001` when built side by side.

**Cause.** A spared view worked out its cascade even when it stayed. That read its dependents' definitions, which counted as naming them, so their marks ended. The other thread had premises on those marks.

**Fix.** A view that stays touches no dependent. One that goes needs only that each dependent is still marked, or gone already. The marks have moved from `Trades` to `Sparing`.

**Test.** `ModelBuildsSimulationTest`: random projects, with a thread for each model. The earlier generated test had one session, and seldom rebuilt a chain of three.
