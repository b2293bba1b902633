# `count(*)` of a whole view wrapped around

**Found by** a model testing the core.

**How it showed.** A view with three rows of 2<sup>62</sup> copies each counted -4611686018427387904. With a condition that is always true, the same count gave `54000`.

**Cause.** A count with no condition is answered from totals that a gateway keeps for its runs of rows. Nothing checked those sums.

**Fix.** The totals are exact. One that no `bigint` holds is left to a scan, whose reader refuses it. An overflow check on each addition would have been wrong, since runs hold removals too, and may pass the limit on their way to a small sum.

**Test.** `AccessPathsTest.aCountBeyondABigintDoesNotWrapAround`, not run without the fix. `wrong/count-of-a-view-wraps-around.py` failed before, and passes.

**Cost.** One comparison for each row that a gateway sorts.
