# Each unread cursor held a link's whole window

**How it showed.** Under 200 unfinished reads ended both replicas, and 540 the gateway.

**Cause.** A replica sent until the link held 4 MB, for any number of links. The gateway did not count what a read held.

**Fix.** A replica sends three chunks ahead of its reader, and closes the longest stalled of many reads. The gateway claims each read's chunks. Closing alone would not do: a closed link keeps its buffer for 10 s.

**Test.** `BigReadsTest.aReplicaSendsOnlyAFewChunksAheadOfItsReader`. `aReplicaClosesTheLongestStalledOfManyReads` has the closing. The claim is shown only by the script.

**Cost.** A small message for each chunk of a long read. Many big reads at once can get `53200`.
