# Under a heavy load, a stuck holder was relieved a second late

**Found by** a model that ran three times Lumen on real machines, and cut off a zone.

**How it showed.** A group whose holder had lost one of its two key ranges stood still for 1.1 s. The other groups' standbys took over in 0.3 s.

**Cause.** A standby leaves a big step to its holder for 0.7 s more than its rows explain, and a step was big from 5,000 rows on. At 120,000 commits a second nearly every step has that many.
The holder's first range was alive, and went on announcing that its step was in time.

**Fix.** A step is big only if it also has four times the run's usual rows. Steps of over 200 ms don't count toward the usual, so a backlog's leaps stay big.
Shortening the 0.7 s for all steps was not tried, since a big step's first passes need it.

**Test.** `StepProgressTest.aStepOfTheUsualSizeGetsNoGraceHoweverHeavyTheLoad`.

**Cost.** Under a heavy load a standby now also takes over from a holder that stands still for a quarter of a second, as it always did under a light one.
