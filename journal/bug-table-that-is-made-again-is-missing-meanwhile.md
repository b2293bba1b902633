# A table that is made again is missing meanwhile (open)

**How it shows.** A write in a block that waits while one transaction drops its table and makes it again gets `42P01`. Nothing is committed.

**Cause.** The source refuses the old plan, where such a write used to be acknowledged and lost. The gateway doesn't plan it again.

**Tried.** A lone statement is planned again, so `table-that-is-made-again-is-missing-meanwhile` passes. Nothing has been tried for blocks.

**Test.** `bugs/promise/table-that-is-made-again-is-missing-in-a-block.py`, expected to fail.
