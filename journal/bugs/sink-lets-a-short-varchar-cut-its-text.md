# A sink let a short varchar cut its text

**Found by** a model testing the sinks. `testing/bugs/wrong/sink-lets-a-short-varchar-cut-its-text.py`.

**How it showed.** `'abc  '` was stored as `'abc'` in a `varchar(3)`, and the sink was current.

**Cause.** The sink trusted a column to refuse what it can't hold. PostgreSQL cuts the excess if that is all spaces. By reading: any column at all was taken for a type that is kept as text, such as `name` for a `citext`.

**Fix.** Refusing every bounded `varchar` would take away tables that work, and counting characters would cover one type. Instead each statement compares the hash of what it stored with that of what it was given,
and a load compares the table with its staged rows, which have no limit. That covers arrays, domains and triggers too. A type that is kept as text needs a string, its own type, or one that the database defines.

**Test.** `TableIntegrityTest.storesNoValueThatTheTableWouldAlter`, and the end of `refusesATableThatItCouldNotKeep`. Both tests failed before.

**Cost.** A trigger that rewrites the view's columns now holds the sink up.
