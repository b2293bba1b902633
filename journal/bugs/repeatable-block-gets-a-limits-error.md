# A repeatable block gets a limit's error from a later row

Script: `wrong/repeatable-block-gets-a-limits-error-from-a-later-row`. Found by a model testing the core.

**How it showed.** A serializable block got `0A000` and `54000` from a row that fitted no state with its earlier answer.

**Cause.** [The first fix](transactions-that-read-first-conflict.md) held only errors of class 22 to one state, but values cause others too.

**Fix.** Every error is checked, but for the classes that no row can cause. It costs those errors a round trip.

**Test.** `MixedReadsSimulationTest.soMustOneOfAnyOtherClass`.
