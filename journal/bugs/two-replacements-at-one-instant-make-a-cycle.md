# Two replacements at one instant made a cycle

No script. Found by a model reading the code, after an earlier fix had only narrowed the race.

**How it showed.** A plain view and a materialized one were each replaced by a query of the other, and both succeeded.

**Cause.** Only the binder looked for a cycle. The plain view's statement had no premise about the other's definition.

**Fix.** The catalog's editor walks what a redefined plain view or function reads, through coming definitions, so the controller refuses the second commit with `42P17`. The binder's own check is gone.

**Test.** `RenamingSimulationTest.norMayTheTwoBeReplacedAtOneInstant`.

**Not chosen.** A premise on the version of every view below would make unrelated migrations conflict.
