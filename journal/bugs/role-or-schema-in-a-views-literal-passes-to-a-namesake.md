# A role or a schema in a view's literal passed to a namesake

Script: `sql/role-or-schema-in-a-views-literal-passes-to-a-namesake.sql`. **Found by** a model reading the binder.

**How it showed.** A plain view of `'s'::regnamespace` named a new schema once the first had been renamed, and didn't keep the first from being dropped. Arrays of `regclass` went by names too.

**Cause.** `NamingLiterals` noted only single relations and functions.

**Fix.** From cluster version 6 it notes schemas, indexes, enums and each element of an array. A `regrole` literal is refused in a new definition, as in PostgreSQL.
An export writes an earlier one as a cast from `text`.

**Failed attempt.** The first version put `::text` after the literal, so `regrole 'ann'` was exported as something that is refused. A model testing it found that.

**Test.** Lines of `inlining.sql`, and `promise/export-keeps-forms-that-only-the-last-release-took.py`.

**Cost.** Two more kinds of stored mention, and that refusal. Unlike in PostgreSQL, an array keeps its relations from being dropped. An index, or a role in an array,
can be dropped, and the view then gives `42704`.
