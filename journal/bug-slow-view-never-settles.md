# A view with long steps never settled

**How it showed.** Under steady writes a view with steps of 300 ms stayed fresh, but was never settled, so its replacement and its worker's drain waited for ever.

**Cause.** A run was ready with four steps to do, and kept eight in hand. A standby or successor must also be level with the holder, which a slow one never is. And a leap of 16 moments
loses ground once a step takes 640 ms.

**Fix.** A run with long steps keeps two in hand, leaps further, and is ready when those reach as far as it may go. A holder is stopped 10 s after its successor is ready. A draft had to come within 0.5 s of the
latest moment, and now also switches once it has kept up for 5 s.

**Left.** The script's view now settles and its worker drains, but its replacement still did not return in 45 s, before or after that last change. The cause is not known. One guess is
that the draft's group is merged with the old definition's, so that it is filled and handed over a second time. No test covers the new rule for drafts.

**Tests.** `StepLengthTest`, `SlowViewsTest.aWorkerDrainsThoughNoRunCanDrawLevelWithItsHolder`.

**Cost.** Such a view pauses for a few of its steps when it moves.
