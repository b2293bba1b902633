# A view kept its old meaning, if the new one was refused

Script: `wrong/view-keeps-its-old-meaning-if-its-function-can-no-longer-be-planned`.

**How it showed.** A new column hid a function's parameter, which made the body one that Freshet refuses. Calls gave `0A000`, but a materialized view over the function went on giving the old answer.

**Cause.** Planning a view again for new columns threw away any plan that failed, so that a refusal of a newer release would not stop a view that was right.

**Fix.** A failure counts if the plan differs when the new columns are hidden. So only a view whose meaning has changed fails, with `55000`.

**Test.** `StoredQueriesTest.aViewFailsIfANewColumnGivesItsFunctionAMeaningThatIsRefused`.
