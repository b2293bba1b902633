# A backup from a copy of the file saved an unfinished restore

A model testing the operator's tools found it. By reading, 0.4.0 has it too.

**How it showed.** A restore on one machine was killed while it loaded. `backup`, from a folder with a copy of its cluster file, saved no tables and succeeded.

**Cause.** I had taken a file with gateways for a finished restore. That holds only on several machines.

**Fix.** From another folder, a restored cluster of one machine is saved only if a gateway answers. Those start once all is loaded.

**Rejected.** Letting the gateways join last there too. It would need no second rule, but changes how every such restore ends.

**Test.** The script of this name, and `WholeBackupTest.aCopyOfARestoresFileTakesNoBackupUntilAGatewayRuns`.

**Cost.** While all gateways of such a cluster are down, its backups need its own folder.
