# A refused apply stayed in the cluster file

Script: `promise/refused-apply-of-five-voters-bars-the-way-back`, which is its test. A model testing the operator's tools found it.

**How it showed.** `apply --voters 5` was refused before the raise. The earlier release then couldn't read the file, and a later `apply` grew the groups for good.

**Cause.** The command saved its layout before it asked.

**Fix.** It saves it once the controller has taken the new nodes.
