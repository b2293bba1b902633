# `date_part` differed from PostgreSQL's in the last place

**Found by** a model comparing functions with PostgreSQL's. Of 3,000 intervals, 490 epochs, 36 seconds and 41 milliseconds differed.

**Cause.** It rounded the exact value once. PostgreSQL divides the microseconds as a float, and then adds. Our own comparison allowed `date_part` its last place, as it does `sin`.

**Fix.** From cluster version 8 it takes the same steps, also for timestamps, times and Julian days.

**Tests.** `FunctionsTest` now wants the same bits, and `sql/date-part-rounds-otherwise`.

**Cost.** The raise replaces each view that calls it.
