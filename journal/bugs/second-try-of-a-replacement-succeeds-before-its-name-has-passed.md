# The second try of a replacement succeeded before its name had passed

Script: `wrong/second-try-of-a-replacement-succeeds-before-its-name-has-passed`. Found by a model testing [passing names](../passing-names.md).

**How it showed.** The first try gave `40003`. The second succeeded, and a cut-off gateway still showed the old query.

**Cause.** A statement that changes nothing never reaches the controller, which does the waiting.

**Fix.** It waits for its names as a read does, and gives `57P03`.

**Test.** `RenamingSimulationTest.aSecondTryDoesNotSucceedBeforeItsNameHasPassed`.
