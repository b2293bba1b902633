# A recursive view lost rows when a big subtree moved

**How it showed.** One `UPDATE` moved a subtree of a 20,000-row tree down a level. `WITH RECURSIVE ... UNION` then had 19,993 rows, with no fault and no error.

**Cause.** A chunk that fills is passed on inside `ChunkWriter.addRow`, depth first. A fixpoint's output comes back to it through its step. So `accept` ran in the middle of
`settle`: it added a derivation to a fact that was then removed, or overwrote the key that `settle` went on to read. It took about 1,000 changes in one round. The tests' recursions had 14 rows, but for one
that was too shallow.

**The audit.** Being called while giving a chunk takes a cycle, and each cycle has a fixpoint, whose `accept` gives nothing. So no other operator is entered twice. The nearest case is two joins that
share an index, where one searches it while the other is walking it. `SpillingIndex` nests those searches, and no change can reach the index meanwhile.

**Fix.** `FixpointOperator` makes room between two rows of its agenda, so no chunk fills while one is settled. It stops the node if rows ever come back meanwhile.

| rejected | why |
| --- | --- |
| Ordering `settle` so that it writes last | It mends this instance, and leaves the trap for the next change. |
| Holding a round's whole output back | A round can have millions of rows, and they would have to spill. |

**Tests.** The lesson was that no test met the boundaries. `Sizes` now names 29 of them, and one property shrinks them all: a chunk has two rows.
It is read once, so that the compiler still sees constants, and so those tests start a JVM of their own. Without the fix, `TinySizesTest` failed for the file of recursions and no other, and
`BigStepsTest` for one view of its thirty. To make the first cheaper, its tables were cut to 14 rows and its steps to 10, and it then passed without the fix. So recursions keep 24 rows and 20 steps.
With the fix, they and `TinyDifferentialTest` found nothing more.
