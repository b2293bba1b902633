# A backup paused a third voter of five

Script: `promise/backup-pauses-a-third-voter-of-five`, which is its test. A model testing the operator's tools found it.

**How it showed.** With two of a shard's five voters down, `backup` paused a third to copy it, and the shard had no majority meanwhile.

**Cause.** It asked for two ready followers, which is all of them only among three.

**Fix.** It copies a shard only if all its followers are ready, as the manual said.
