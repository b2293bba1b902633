# The log was trimmed under a fill

**How it showed.** A fill that took longer than the log is kept started again for ever.

**Cause.** `Retention` looked only at age and size.

**Fix.** It keeps the log from every open stream's position, and for 10 s after a stream closes, as far as the disk allows.

**Test.** `BigReadsTest.theLogIsKeptForAnOpenStreamAndNoLonger`.

**Cost.** A stalled reader keeps log, up to the limits on its size.
