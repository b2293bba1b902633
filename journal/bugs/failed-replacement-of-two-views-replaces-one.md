# A failed replacement of two views replaced one

**How it showed.** A tester who had not written the code replaced or dropped one of a transaction's two views while they filled. The transaction got `55000`,
and its other view was replaced. The same tester saw a transaction that restated 300 views always get `40003`.

**Cause.** Only the overtaken request was ended. And the gateway needed an ending for each request, of which the catalog keeps 256.

**Fix.** `ReplaceAllOrNone` ties a transaction's requests together. It is a change of its own, so that old logs replay as they did. Since the requests
that build anything now end last and alike, any ending that is still known tells the outcome.

**Test.** `ReplacementsTest`, which can't run without the new change, and `ReplaceViewTest.oneTransactionRestatesHundredsOfViews`, which failed before.
Its first version passed without the fix, since it had no `BEGIN`.

**Cost.** One more kind of change, and one more field in a stored request.
