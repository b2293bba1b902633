# Replacing a function failed the replacement of its user

Script: `promise/replacing-a-function-fails-the-replacement-of-its-user`. Found by a model reading the code, and [left then](replacing-an-input-undoes-an-acknowledged-replacement.md).

**How it showed.** A view's replacement was filling, and got `55000` though nobody had named that view.

**Cause.** Replacing a function, a plain view, or an input that is read by whole rows asks for a new plan of each user's present query. That overtook the pending request.

**Fix.** The later statement gives `40001`, and says to run it again once the replacement has ended.

**Test.** `RenamingSimulationTest.aFunctionsReplacementDoesNotOvertakeThatOfItsUser`.

What this left was [fixed later](replacements-fail-for-their-neighbours.md).
