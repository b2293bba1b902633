# A refused apply stayed in the cluster file

A model testing the operator's tools found it.

**How it showed.** `apply --voters 5` was refused before the raise. The earlier release then couldn't read the file, and a later `apply` grew the groups for good.

**Cause.** The command saved its layout before it asked.

**Fix.** It saves it once the controller has taken the new nodes.

**Test.** None now. Its script needed a cluster at version 6, where the controller refused five voters, and went with that version. The command itself checks every other refusal that we know of before it saves.
