# A drain of an added source's nodes stopped its views

Script: `hang/drain-of-an-added-sources-nodes-stops-its-views-for-good`, which is its test. A model testing the operator's tools found it.

**How it showed.** The replicas left, the voters drained for ever, and every later `apply` and `backup` failed.

**Cause.** The membership lets all nodes of an added source drain, for when its `CREATE SOURCE` has failed. Nothing asked the catalog.

**Fix.** The controller refuses to drain or remove a voter of a source in the catalog. If it finds such voters draining, it takes them back. That covers a source that is created during the drain, and clusters that are stuck already.
