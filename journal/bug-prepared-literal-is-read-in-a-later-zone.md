# A prepared literal is read in a later zone (open)

**How it shows.** After `PREPARE` and `SET TIME ZONE`, a `timestamptz` literal with no offset has another value.

**Cause.** A statement is planned again from its text for each zone.

**Tried.** Nothing yet.

**Test.** `bugs/sql/prepared-literal-is-read-in-a-later-zone.sql`, expected to fail.
