# A view that had moved to a newer source could never be resumed

Script: `promise/view-that-moved-to-a-newer-source-is-never-resumed`. Found by a model testing the fixes of names.

**How it showed.** A name that had once been swapped came to read only a later source. Every `AFTER` gave `72000`.

**Cause.** The frontier was compared with the heads at the swap on the sources that both have, which were none.

**Fix.** A frontier that names a PostgreSQL source which those heads lack is later.

**Test.** Only the script.

**Left.** The same for a built-in source that is added later. The heads also lack one that has lost commits, so there its absence proves nothing.
