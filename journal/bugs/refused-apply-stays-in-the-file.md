# A refused apply stayed in the cluster file

A model testing the operator's tools found it.

**How it showed.** `apply --voters 5` was refused before the raise. The earlier release then couldn't read the file, and a later `apply` grew the groups for good.

**Cause.** The command saved its layout before it asked.

**Fix.** It saves it once the controller has taken the new nodes.

**Test.** `promise/refused-apply-of-five-voters-bars-the-way-back`. It first needed a cluster at version 6. Now a worker has the name that a fourth voter would get, so the controller refuses five.
