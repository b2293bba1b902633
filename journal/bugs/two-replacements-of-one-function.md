# Two replacements of one function returned early, or never

Scripts: `wrong/second-replacement-of-a-function-returns-before-its-view-switches`, found by a model testing replacements, and `hang/two-replacements-of-a-function-never-end`, which the developer met while reproducing that.

**How it showed.** The second returned while the view had an earlier body. Once definitions were filled before their commit, the two instead restarted each other's fill, 8,800 times in nine minutes.

**Cause.** The views to replace were those that hold the function's present body, which one that has yet to switch does not. And a prepared definition that was overtaken gave `40001`, was tried again at once, and overtook in turn. Any two migrations of one view could do that.

**Fix.** A replacement is tried again until the last one's views have switched. An overtaken transaction waits for its rival to end before it reports the conflict.

**Not chosen.** If the later one waited instead, a dead gateway's endless fill would block it.

**Test.** `RenamingSimulationTest.aSecondReplacementOfAFunctionWaitsForTheSwitchOfTheFirst` and `twoReplacementsOfOneFunctionBothEnd`.

**Cost.** An overtaken `COMMIT` gets its `40001` only after the other's fill.
