# An interrupted restore left an empty cluster serving

**How it showed.** After Ctrl-C during `restore --new-history`, every node ran on, with the old password and no tables. The command
refused to run again, and `up` called the cluster healthy.

**Cause.** The folder was cleaned up only on an exception, and nothing marked it as unfinished.

**Fix.** The folder has the file `unfinished-restore` from before its cluster file until after its catalog. Gateways start only after that,
so no client can write to a cluster that may be thrown away. `up`, `start` and `agent` refuse such a folder, and the same command clears it and begins again.

A restore of the view stores had the same kind of gap: an interruption between two voters left a shard with two histories. `FolderSwitch`
now decides with one rename, and whoever next starts a node finishes the switch.

**A bug that the fix caused.** A node's folder that is a mount point can't be renamed, so the switch failed after it was decided, and then failed every `up`.
Such a folder, or a link, now stays in place and has its contents replaced (`aFolderOnADiskOfItsOwnStaysThere`, with a link).

**Tests.** `RepairTest.aNewHistoryIsWholeOrDoesNotServe` kills the command. `ClusterFolderTest` stops a switch after each rename.

**Cost.** The gateways start after the load, and not beside the other nodes.
