# Advisory locks on a few rows run out of memory

Open. Script: `sql/advisory-locks-on-a-few-rows-run-out-of-memory.py`. **Found by** a model testing the fixes of advisory locks.

**How it showed.** Locking 50 of 100,000 rows gave `54000`. 0.4.0 has it too.

**Cause.** Probably that the query is run again after each call, and the memory that is charged to it adds up.

No fix has been tried.
