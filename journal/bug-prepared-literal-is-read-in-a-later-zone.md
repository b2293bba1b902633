# A prepared literal is read in a later zone (open)

**How it shows.** After `PREPARE` and `SET TIME ZONE`, a `timestamptz` literal with no offset has another value. The name in a POSIX zone is not taken as an abbreviation.

**Cause.** A statement is planned again from its text for each zone. Only a region's abbreviations are looked up.

**Tried.** Nothing yet.

**Test.** `bugs/sql/prepared-literal-is-read-in-a-later-zone.sql`, expected to fail.
