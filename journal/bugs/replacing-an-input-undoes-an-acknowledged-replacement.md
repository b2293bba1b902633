# Replacing an input undid an acknowledged replacement

Script: `lost/replacing-an-input-undoes-an-acknowledged-replacement`. Found by a tester.

**How it showed.** A block gave a view a column. Another session replaced a reader of its whole rows, and was answered. The block's commit put the reader's old query back.

**Cause.** The binder adds a `ReplaceView` for each such reader, with the text that it has then, and nothing checked that at the commit.

**Fix.** `Preconditions` puts a `RequireDefinition` before the changes, for each view that a statement replaces or drops without naming it. In a preview it names the definition from before the switch.
Guards don't count as other changes, so a timeout still gives `57014` and `aborted`. Remade views get ids that a rollback to a savepoint arrives at again, since later guards name them.
No change of the catalog has a new meaning, and no released log has a `RequireDefinition`.

**Failed attempt.** The class was first called `Guards`, and overwrote another of that name. The compiler caught it.

**Test.** `ReplacementsSimulationTest.aReplacementDoesNotUndoThatOfAReaderOfWholeRows` was seen failing without the fix. `aReplacementThatTakesAReaderAlongIsAbortedByATimeout` and
`aTransactionDoesNotConflictWithItsOwnDefinitions` hold what must not change.

**Cost.** One small change for each reader. Not timed.

What this left was [fixed later](replacements-fail-for-their-neighbours.md).
