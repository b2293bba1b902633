# Restore worked only on one machine

Script: `promise/restore-works-only-on-one-machine`. It was found in the review of `6086a119`, as part of
`backup-fails-on-a-cluster-of-several-machines`.

**How it showed.** On the manual's own three machines, `restore` refused to put the view stores back (at the release it
reported success and did nothing), and `--new-history` could only make a cluster on loopback.

**Cause.** Both worked on folders and pids of the machine that ran the command.

**Fix.** The membership counts restores. The command raises that count, agents write it to their files, and a store voter that
sees a higher one notes it, ends, and discards its data before its next start reads it (`OrderedRestores`). The count is part of
the name of the voters' protocol, so an emptied voter can't fetch the old state back from one that has not heard yet.

`--new-history --machines` writes a cluster file with no gateways, waits for the agents, loads the backup, and then has the gateways
join. An agent refuses that file beside any node's data. Otherwise an operator who copied it into the old folder would have had the
backup's rows added to the surviving ones.

**A bug of the fix,** found by a tester who read it (`promise/store-that-missed-an-ordered-restore-fails-to-start`). In a cluster of `up` whose own file had missed
the count, a voter heard of it while it started, and ended. Its keeper took that for a failed start. It now starts such a node again at once. `BackupTest` covers it.

**Another,** by the same tester (`lost/apply-opens-an-unfinished-new-history`). `apply` gave an interrupted new history its gateways, and so opened it half loaded. It now needs
a mark that the restore leaves once everything is in. `MachinesTest` covers it.

**Not chosen.** An order to each voter over its admin link needs no new field, but doesn't reach a voter that can't start, which is when
a restore is wanted. Loading on one machine and copying the folders needs the whole cluster to fit there.

**Tests.** `MachinesTest.isRestoredFromItsBackup` restores stores of which none can start, then running ones from an agent's folder, and
then a new history, first onto a used folder. `formsGrowsShrinksAndRestartsWhileItServes` had asserted the refusal, and no longer does.
The script had expected a new history with no agent running, which nothing could load. It now runs agents, and also checks the rows.

**Cost.** One optional field in the membership and the cluster file. Such a restore needs the controller, and uses no copy of a shard,
so every view is computed again.
