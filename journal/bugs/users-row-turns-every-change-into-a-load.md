# A user's row turned every change into a load

**Found by** a model checking the promises, as a failure of P189. `testing/bugs/promise/users-row-turns-every-change-into-a-load.py`.

**How it showed.** Once a user added a row under a key of their own, the sink staged and compared the whole view again and again. Changes came up to 30 s late, where 0.4.0 had written each as it came.

**Cause.** [The load that spares such a row](../sink-written-keys.md) ended as a refusal, and a refusal ends the connection.

**Fix.** The connection goes on with the view's changes, and stores no frontier. Its audit leaves out unwritten keys. Each second it looks for the one row that it has named, by its place, and loads once that is gone.

**What no fix can do.** The table equals the view only if the row is deleted, and P120 forbids that. So the sink keeps the view's own rows right, names the row, and is not current.

**Test.** `TableIntegrityTest.writesEachChangeAsUsualBesideAnothersRow`.

**Cost.** None for other tables. A takeover of such a table is still a load.
