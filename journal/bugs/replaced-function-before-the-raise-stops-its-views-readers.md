# Before the raise, replacing a function stops its views' readers

Script: `hang/replaced-function-before-the-raise-stops-its-views-readers.py`. **Found by** a model testing the fixes of swaps.

**How it showed.** At cluster version 5 the statement returned at once, and reads of the views over the function waited for the whole fill. 0.4.0 served the old rows meanwhile.

**Cause.** [A transaction now switches at its commit](../whole-transactions.md) at any version, but `PreparedViews` fills ahead only from version 6.

**Fix.** Before version 6, a transaction that only defines plain views or functions and replaces views runs as in 0.4.0. The function commits, and its views switch when they are filled. If they are given up, the client gets `40003`, and gateways renew them.

The first version let any replacement through beside a plain view. A model testing it showed that nothing renews a query which the client has stated (`wrong/plain-view-commits-without-its-replacement-before-the-raise`).
Now every replaced view must only follow a new edition.

**Rejected.** Filling ahead with no stored mark. A leader of 0.4.0 would switch to definitions whose transaction has not committed.

**Test.** Only the script: a test's process can't go back to version 5.

**Cost.** Until the raise, a query could see the new function beside a view's old rows while the statement ran. It [now waits](new-meanings-show-apart-before-the-raise.md). A view that would pass a limit with the new function keeps the old one. A transaction that also writes rows or alters tables still makes readers wait, since half of it could not be repaired.
