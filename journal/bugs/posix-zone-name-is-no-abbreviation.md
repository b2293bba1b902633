# A POSIX zone's name was no abbreviation

**How it showed.** Under the zone `FOO-3`, a time that ends in `FOO` gave `22007`. It was on the list of open bugs. The developer found that it was also a wrong answer:
under `EST-3`, a time in `EST` was eight hours off.

**Cause.** Only a region's abbreviations were looked up. Parsers had the zone's offset, and not its name.

**Fix.** They get the name.

**Test.** A line of `sessions.sql`, which failed before.

**Cost.** None was measured. A `timestamp`, `date` or `time` ignores any zone in its text, and still gives `22007` for a word that only the session's zone has.
