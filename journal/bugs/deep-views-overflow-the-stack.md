# A deep view overflows a worker's stack

**How it showed.** `DeepViewsTest.theDeepestViewThatIsAcceptedRuns` failed now and then with a `StackOverflowError` in the
operators' `emit` chain.

**Cause.** A change passes from operator to operator as nested calls. The limit of 600 operators was chosen to fit a stack of
1 MiB, but the size of a frame depends on the tier that has compiled it, and profiled code (tier 3) has the biggest. The binder
had the same trouble: under `-XX:TieredStopAtLevel=3`, `BadInputTest` overflowed in 300 nested calls of `abs`, because each level
went through a stream.

**Fix.** `Chains` cuts every chain at 64 operators with an operator that holds changes until the flush, as already stood between
stacked views. Inside a recursion the cuts are flushed in each round. The binder's and the expressions' recursions use loops,
and the parser keeps its two biggest frames out of nested calls.
No limit changed.

**Test.** `LongChainsTest` counts the frames under 140 joins, and checks the rows of such chains, also inside a recursion. A first
version only ran them on a small stack, and passed without the fix.

**Cost.** A query with a chain of over 64 operators holds each step's changes at the cuts, which count as its state.
