# Before the raise, replacing a function stops its views' readers

Open. Script: `hang/replaced-function-before-the-raise-stops-its-views-readers.py`. **Found by** a model testing the fixes of swaps.

**How it showed.** At cluster version 5 the statement returned at once, and reads of the views over the function waited for the whole fill. 0.4.0 served the old rows meanwhile.

**Cause.** [A transaction now switches at its commit](../whole-transactions.md) at any version, but `PreparedViews` fills ahead only from version 6. That fix stays, since half a transaction is worse than a wait.

No fix has been tried.
