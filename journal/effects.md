# What a statement's calls do

Several bugs of 0.4.0 had one cause: whoever needed to know something about a statement's calls guessed it afterwards. Swaps looked for `'now'` in the
text with a regular expression, subscriptions searched the simplified plan for `now()`, plain views had a list of two acting functions, and writes
asked nothing.

| Option | Why not, or why |
| --- | --- |
| Search the plan | Constants are folded, unread columns are dropped, and a literal `'today'` is a date like any other by then |
| Search the text | It misses views and functions, and takes a column called `today` for a literal |
| Store each definition's effects | They change when something below it is replaced, so every user would have to be rewritten |
| **Note them while binding** | Taken. Every use of a plain view or function is bound anyway, so the set is always that of today's definitions |

`Lookups.effects` has the result: whether a statement reads the clock, the session or the catalog, or acts. The binder keeps the volatile functions
to itself, for [writes](bugs/function-in-a-write-misses-the-statements-own-rows.md).

One fact is stored, in `Wording.fixesTime`: whether a definition's own text has a literal such as `'today'`. Swaps decide on stored definitions, where no
binder is at hand. Only the own text counts. A plain view or an unquoted body below it has fixed its own time, which its edition stands for, and a quoted
body [follows the clock](bugs/quoted-function-in-a-plain-view-keeps-the-views-time.md). The field can't be written before version 6, so until the raise
every definition counts as one that may fix a time.
