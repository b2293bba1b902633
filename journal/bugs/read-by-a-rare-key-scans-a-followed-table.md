# A read by a rare key scans a followed table

Open. The developer found it, while building [reads by key](../reads.md).

**How it shows.** Of a million rows, the fastest read took 13 ms by an integer key, 86 ms by a plain `numeric` one, and 53 ms for a row that a partitioned table lacks, on a busy machine. The answers are right.

**Cause.** A row is stored under its partition's number and the text that its server writes for the key. Equal `numeric` values can have different texts, and a replica has no list of the partitions.

**Tried.** A `numeric` key was looked up under 21 spellings, with up to 20 more zeros. That read took 10.1 ms beside the integer key's 9.8, and found `-1.00`. But it missed a row whose key has 30 zeros, which is a wrong answer, so it was undone.
PostgreSQL has 16,384 spellings of 1, of 134 MB in all. The attempt did nothing for partitions.

**Not built.** To store rows under one spelling, and to keep a list of partitions. Both change what is stored, only for speed.

**Test.** The script of this name. At 300,000 rows, and with a limit of five times, it didn't show.
