# Many uses of a long body killed a gateway

A model testing SQL saw it once, and the developer reproduced it.

**How it showed.** One `SELECT` with a thousand calls of a function that has a literal of 2 MB ended its gateway with `OutOfMemoryError`, 12 s after its timeout.

**Cause.** A statement is weighed by its own text, but a body is bound anew for each use. Only the number of uses had a limit, and nothing looked for a cancellation between them.

**Fix.** `Inlining` weighs each use. Past 4 MB they count against the allowance for computed values, which moves the work off the loop, lets it be cancelled, and charges the plan to the session.
My first fix missed parameters' defaults, which are bound at each call too. The script showed that.

**Test.** `LongBodiesTest`, and the script of this name.

**Cost.** A plan whose bodies weigh over 4 MB is made anew for each execution.
