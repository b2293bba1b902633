# A view with long steps never settled

**How it showed.** Under steady writes a view with steps of 300 ms stayed fresh, but was never settled, so its replacement and its worker's drain waited for ever.

**Cause.** A run was ready with four steps to do, and kept eight in hand. A standby or successor must also be level with the holder, which a slow one never is. And a leap of 16 moments
loses ground once a step takes 640 ms.

**Fix.** A run with long steps keeps two in hand, leaps further, and is ready when those reach as far as it may go. A holder is stopped 10 s after its successor is ready. A draft had to come within 0.5 s of the
latest moment, and now also switches once it has kept up for 5 s.

Its replacement still did not return in 45 s, in some runs. The developer found three more causes, the first in a run's logs and the others by reading:

- The draft's group was merged with the old definition's, so both were filled and handed over again. That took 23 s of the 27 in a run that passed. A group with a draft is now merged with none.
- A range that finished under two steps a second reported its steps as taking 0, so the slowest groups counted as quick enough to merge. It now reports the shorter of its last two.
- A draft's 5 s began again whenever its lease changed hands, and its 10 s could be less than three of its steps. The wait is now kept, and four steps are allowed.

The script was then ok, once as it is and once with three times its rows, at a lag of 8.3 s.

**Tests.** `StepLengthTest`, `StepTimesTest`, `DraftProgressTest` and `SlowViewsTest`, each seen failing with its fix undone.

**Cost.** Such a view pauses for a few of its steps when it moves.
