# Commands didn't notice nodes of an earlier release

**How it showed.** Against a running cluster of the release before, `backup` never ended, `restart` crashed nodes, and `restore` started stores that the controller could not talk to.
A tester who had not written the code found it.

**Cause.** No command compared its release with the nodes'.

**Fix.** A node's status has the format that it writes. A command that changes or copies a cluster first asks a few nodes, and refuses if the first answer has another format or none. `status` and `down` work as before.

**Test.** `NodeProcessTest.statusSkipsDeadNodesAndFaultsNeedPermission` covers the question, but has no earlier release to ask. The tester's script has one: it failed before, and passes.

**Cost.** One more field in the status, and one more round of requests in those commands. An agent doesn't ask.
