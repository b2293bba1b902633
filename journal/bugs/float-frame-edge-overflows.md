# A `RANGE` frame over floats failed where its edge overflowed

**How it showed.** The developer found it by reading: `RANGE 1e308 PRECEDING` from `-1.5e308` gave `22003`.

**Cause.** The edge was computed with the operators `+` and `-`, which refuse an overflow. PostgreSQL lets it become an infinity.

**Fix.** Edges use a sum that is not checked.

**Test.** A line of `answers.sql`, which failed before. 48 frames over both float types agreed with PostgreSQL 18.

**Cost.** None.
