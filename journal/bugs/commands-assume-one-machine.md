# Commands assumed one machine

Scripts: `backup-fails-on-a-cluster-of-several-machines`, `commands-mislead-on-a-cluster-of-several-machines`.

**How it showed.** The manual's three-machine cluster could not be backed up. `restore` and `down` reported success and did nothing.
`apply` in one folder drained the nodes that `apply` in another had added, and after `drain a-r2` it also drained `b-r2`.

**Cause.** The commands went by local pids and folders. A file's nodes were kept up to date but not its layout, which `apply` then took for a wish.
A layout's one number of replicas was the least of the sources'.

**Fix.** A backup asks the nodes whether they run, and leaves out stores that are not at hand, since views can be computed again. `restore` and `down`
refuse what they can't do. `LayoutDrift` moves a layout's numbers with the membership unless they have been edited, and adds new machines. The number of replicas is the greatest.

**Tests.** `MachinesTest`, `LayoutDriftTest`.

**Cost.** `apply` gives a source its drained replica back, if another source has more.
