# Literals sorted by bytes beside a built-in table

Script: `wrong/literals-sort-by-bytes-beside-a-built-in-table.py`. **Found by** a model testing SQL beside PostgreSQL.

**How it showed.** Literals, in a statement or in a plain view that reads nothing, had a followed database's collation beside one of its tables, and `C` once a built-in table was joined too.

**Cause.** Text of a built-in table has no collation in its type, and neither had its origin. So it could not be told from text that comes from no table, and the statement had to have no default.

**Fix.** From cluster version 6 such a statement has the followed default, at the weakest strength. What is made from a built-in table has an origin of its own (`Origins.IN_C`), and keeps `C`.

**First attempt.** Binding a plain view for the followed sources alone. That left the statement's own literals.

**Test.** `FollowedMeaningsTest.besideBothKindsOfTableOnlyTextFromTheBuiltInOneIsInC`. **Cost.** Materialized views over both kinds of table may be computed again after the raise.

**A regression.** After an upgrade, replacing such a plain view by its own text gave `42P16`, since its stored columns had the earlier collation. The developer found that.
A replacement may now have the types that the old query gives today (`aPlainViewCanBeReplacedByItselfThoughItsLiteralsHaveAnotherCollation`).
A model testing the fix found another: a recursion from a literal over a built-in table's text gave `42804` (`sql/recursion-beside-a-followed-table-is-refused.py`). Its first term now takes `C` too.
