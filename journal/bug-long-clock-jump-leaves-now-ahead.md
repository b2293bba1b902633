# A long clock jump leaves `now()` ahead (open)

**How it shows.** The clock is a day ahead for 40 s. Views over `now()` then stand in the future for a day, and say why.

**Cause.** A leap that lasts 30 s is believed, and a frontier never goes back.

**Tried.** Doubting a leap for 30 s [cured short ones](bug-clock-jump-freezes-now-and-spoils-backups.md). A longer doubt only moves the line, and delays every true leap.
Not tried: computing such views again in a new history of `time`.

**Test.** `bugs/hang/long-clock-jump-leaves-now-ahead.py`, expected to fail.
