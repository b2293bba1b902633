# A POSIX zone's name is no abbreviation (open)

**How it shows.** Under the zone `FOO-3`, a time that ends in `FOO` gives `22007`.

**Cause.** Only a region's abbreviations are looked up.

**Tried.** Nothing yet.

**Test.** `bugs/sql/posix-zone-name-is-no-abbreviation.sql`, expected to fail.
