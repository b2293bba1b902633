# A prepared literal was read in a later zone

**How it showed.** After `PREPARE` and `SET TIME ZONE`, a `timestamptz` literal with no offset had another value. It was on the list of open bugs.

**Cause.** A statement is planned again from its text for each zone.

**Fix.** Binding has two zones: one for literals, which is that of the Parse or `PREPARE`, and one for casts and functions. The statements of a
script, and DDL, read their literals when they run.

**Test.** Lines of `sessions.sql`, which failed before.

**Cost.** None was measured.
