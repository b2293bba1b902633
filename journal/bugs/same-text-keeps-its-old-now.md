# The same text kept its old `'now'`

Scripts: `wrong/identical-swap-keeps-a-functions-old-today` and `sql/replacing-a-view-by-the-same-text-keeps-its-old-now`. Found by a model testing the refresh, and by one testing clients and roles.

**How it showed.** Replacing or swapping a view or function by the same text was acknowledged and did nothing, though `'now'` or `'today'` had moved.

**Cause.** Sameness was judged by text. For materialized views a regular expression looked for such words, in their own text only. For plain views and functions nothing did.

**Fix.** The binder records whether a definition fixed a time, and such a definition is never the same as an earlier one, unless the plans are equal. In a quoted body the literal is now read at each call, as in PostgreSQL.

**Test.** `SwapsSimulationTest.theSameTextIsAnotherViewIfItFixesATime`, seen failing without the fix, and the scripts.

**Not chosen.** Running the regular expression over all inlined texts would miss escapes, and take a column called `today` for a literal.

**Cost.** A plain view with `'today'` is replaced even on the same day. Until the cluster is at version 6, so is any whose text has such a word.
