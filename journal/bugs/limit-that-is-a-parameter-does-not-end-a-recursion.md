# A `LIMIT` that is a parameter did not end a recursion

Script: `sql/limit-that-is-a-parameter-does-not-end-a-recursion.sql`. **Found by** a model testing clients. 0.4.0 has it too.

**How it showed.** An endless recursion under `LIMIT $1` gave `54000`, or the error of a row past the limit.

**Cause.** A plan held its number of rounds as a constant.

**Fix.** From cluster version 6 it may hold an expression of the parameters, which has its value when the query is run. No attempt failed.

**Test.** Lines of `inlining.sql`. **Cost.** One more field of plans, which no stored view has.
