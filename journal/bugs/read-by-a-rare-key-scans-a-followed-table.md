# A read by a rare key scans a followed table

Open. The developer found it, while building [reads by key](../reads.md).

**How it shows.** Of a million rows, the fastest read took 13 ms by an integer key, 86 ms by a plain `numeric` one, and 53 ms for a row that a partitioned table lacks, on a busy machine. The answers are right.

**Tried.** Nothing: it is a matter of speed.

**Test.** The script of this name. At 300,000 rows, and with a limit of five times, it didn't show.
