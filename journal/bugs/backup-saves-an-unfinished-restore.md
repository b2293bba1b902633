# A backup saved a restore that had not finished

A model testing the operator's tools named it as a lead.

**How it showed.** `backup --dir` with an agent's folder succeeded while a new history was still being loaded. The catalog is loaded last, so that backup had no tables, and passed for a whole one.

**Cause.** The mark of an unfinished restore is only in the folder of the `restore` command. [`apply` had the same hole](restore-works-only-on-one-machine.md), and its fix did not go on to `backup`.

**Fix.** Like `apply`, it asks the controller whether the gateways have joined, if its own file has none.

**Test.** `MachinesTest`, in `anInterruptedNewHistoryCannotBeOpened`.
