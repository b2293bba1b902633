# `apply` let clients into a restore that had not finished

**Found by** a model testing the operator's tools.

**How it showed.** After a killed `restore --new-history`, `apply --gateways 3` started a gateway. Clients committed to the empty cluster, `backup` of it succeeded, and the restore's next attempt deleted those commits.

**Cause.** Each command looked for the mark of an unfinished restore by itself. `apply` did so only on several machines, and `backup` never.

**Fix.** Every command that changes or copies a cluster looks for it, in the one place where they open the folder.

**Test.** `RepairTest.aNewHistoryIsWholeOrDoesNotServe`, not run without the fix. `promise/apply-opens-an-unfinished-restore-on-one-machine.py` failed before, and passes.

**Cost.** None.
