# A sink's retyping deadlocks with the writers of a referring table

Script: `hang/sinks-retyping-deadlocks-with-writers-of-a-referring-table`. Found by a model testing the fixes. 0.5.0 passes it.

**How it showed.** A column outside the key got another type while a client inserted into a table that refers to the sink's. If the rewrite took under `deadlock_timeout`, the client's `INSERT` failed with `40P01`.
If it took longer, the sink was the victim at every try, and its table stayed without a frontier.

**Cause, by reading.** To store the rows as frozen ones, the sink drops the foreign key, which locks the referring table while it holds its own. An `INSERT` takes the two locks in the other order.

The key also comes back changed in two ways: triggers of it that were disabled are enabled, and a partition loses its own name for it.

**Fix.** The sink locks the referring tables with `NOWAIT`, and does without the frozen rows if one is in use, or if its key could not be put back as it was. A reader that begins just then finds the table empty, as before.

**Test.** The script.
