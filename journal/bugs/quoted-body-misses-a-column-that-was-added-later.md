# A quoted body missed a column that was added later

Script: `sql/quoted-body-misses-a-column-that-was-added-later.sql`. **Found by** a model testing SQL beside PostgreSQL.

**How it showed.** After `ADD COLUMN`, a function whose body is a string gave rows without that column.

**Cause.** The body was bound through its stored references alone. PostgreSQL parses it at each call.

**Fix.** From cluster version 6 it also sees its inputs' new columns (`QuotedBodies`). If that gives an error, as when a `*` no longer fits the result's type,
it keeps the columns that it was written for. A materialized view over it is computed again in the background, if the new columns make a difference to its plan.

**Not taken.** Failing where PostgreSQL fails: a migration upstream would then stop views that work. Computing every such view again: most bodies name their columns.

**Failed attempt.** The first version compared a view's new plan with one that sees no added column at all, and ignored renamings. A model testing it found that a view
then kept a column that its function no longer saw (`wrong/view-keeps-a-column-that-its-function-no-longer-sees.py`). The comparison is now with the columns that the stored plan knew.

**Test.** Lines of `inlining.sql`, and `FollowedMeaningsTest.aNewColumnRenewsOnlyTheViewsWhoseQuotedBodiesSeeIt`.

**Cost.** A view has its earlier meaning until it has been filled again. One that needs no filling is bound again at each change of the catalog. Dropping or renaming any column
of such a table fills the view again, and a column that it has come to read can't be dropped from a built-in table. Nothing was timed.

`ExportTest` took a materialized view's plan for final, and so failed once a column took a parameter's name. Its catalog now renews outdated views, as a gateway does.
