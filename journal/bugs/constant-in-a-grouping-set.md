# A constant in a grouping set spreads

**How it showed.** `ROLLUP` over a constant `true` lost its subtotals. Other constants, and parts of `IN` or `nullif`, became NULL
with a key that they only resembled.

**Cause.** Keys were matched against bound expressions, in which constants are folded and `IN` is a list of equalities.

**Fix.** With several grouping sets, a constant key gets an expression of its own (`OutputList.separateKeys`). The parts that the
binder makes up are noted (`Unwritten`), and match no key.

**Test.** Lines of `answers.sql`.

**Cost.** None. PostgreSQL also matches after its own rewriting, such as `NOT id >= 2` with the key `id < 2`, which was
[added later](negation-in-a-grouping-set.md).
