# A replaced controller kept other nodes on the old membership

**How it showed.** A machine whose voters had been replaced came back. It ran them for good, and nodes that started on an old cluster file never became ready.
A tester who had not written the code found it.

**Cause.** A voter of the controller asked nobody for the membership, and its peers refused it without a word. So it went on telling the old one to whoever asked.

**Fix.** Voters [listen to each other](replaced-voter-votes-beside-its-replacement.md), and a node at a replaced address may now open that one kind of link. It learns that it has left, and stops.

**Test.** `NodeProcessTest.aVoterThatWasReplacedWhileItWasDownHearsOfThatFromItsPeers`, seen failing with the fix undone.

**Cost.** None that was measured. The caller must still prove the cluster's secret.
