# A window's partition kills workers and gateways

**How it showed.** `window-partition-kills-the-workers` and `window-kills-the-gateway`: `first_value` of a 15 kB text over 200,000
rows ended nodes with `OutOfMemoryError`.

**Cause.** A partition was computed whole between two checkpoints, so its results were never spilled or limited. The copies of its
rows, and those of a renumbered top-k, were counted nowhere.

**Fix.** `WorkingMemory` counts the copies as state, and passes a checkpoint for every megabyte of copies or results.

**Test.** `WindowMemoryTest`. Its case for a top-k was added later, and fails when that accounting is taken out. A first attempt, a one-off query
over the limit, passed without it.

**Cost.** A partition that used to fit only because it wasn't counted now gets `54000`, as does one of over 2 GB.
