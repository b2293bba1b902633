# The timeout of one replacement cancelled another

Script: `promise/timeout-of-one-replacement-cancels-another`. Found by a tester who had not written the code.

**How it showed.** Two sessions replaced a view and its dependent. One's `statement_timeout` gave both `57014`.

**Cause.** The two requests were in one switch, and `AbandonDrafts` ends every request of a switch, with one reason.

**Fix.** If the switch has another transaction's requests, the gateway gives up its own by stating the present definition of one of its views, as a user may. `RequireDefinition` keeps that from undoing
a switch that has happened. If the catalog refuses, since the others need the cancelled definitions, the whole switch is given up as before. The others then get `40001`, and a statement that stands alone is tried again.

**Rejected.** Having `AbandonDrafts` end only one batch. An earlier release's log would then replay to another catalog, in which a replacement that was reported as failed goes on. A new kind of change would be a new stored format.

**Test.** `ReplacementsSimulationTest`. `aTimeoutGivesUpOnlyItsOwnReplacements` and `aReplacementThatNeedsACancelledOneConflicts` were seen failing without the fix.

**Cost.** One more change of the catalog when the first is refused.

What this left was [fixed later](replacements-fail-for-their-neighbours.md).

**A wrong guess.** The second test first sent its block as one string and expected `40001`. Such a string is run again too, and rightly got `2BP01`. Its `COMMIT` is now sent apart.
