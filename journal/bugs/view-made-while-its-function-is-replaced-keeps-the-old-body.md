# A view that was made while its function was being replaced kept the old body

Script: `wrong/view-made-while-its-function-is-replaced-keeps-the-old-body`. Found by a model reading the code.

**How it showed.** After the replacement had committed, the view had 1 where its query gave 10, until the gateways had planned it again.

**Cause.** The replacement of a function or plain view takes along the users that there are when it is bound. Nothing checked them at the commit.

**Fix.** A premise, `HasNoOtherUsers`. The commit gives `40001`, and a statement that stands alone is run again. It needs version 6.

**Failed attempt.** The premise also caught the user that closes a cycle, and turned its `42P17` into `40001`. The definition's own inputs are now left to the check for cycles.

**Test.** `RenamingSimulationTest.aFunctionIsNotReplacedBehindAViewThatHasComeToUseIt`, which failed without the fix.
