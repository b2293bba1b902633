# An old cluster file could not find a controller that had moved

**Found by** a model testing the operator's tools.

**How it showed.** Once the controller's voters had been replaced at other addresses and the first gateways drained, commands through an old copy of the file said that the controller can't be reached.

**Cause.** A command asked only three controllers and three gateways for the membership, though every node knows it.

**Fix.** If those all refuse, or are silent for half a second, it asks up to eight nodes of each role. Asking all at once was rejected: a worker that is cut off could answer first, with an old membership.

**Test.** `MembershipSimulationTest.aCommandThatReachesNoControllerOrGatewayLearnsTheMembershipFromAnotherNode`, and `promise/old-file-never-finds-a-controller-that-has-moved.py`.

**Cost.** A command beside a stopped cluster opens a few more connections.
