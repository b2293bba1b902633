# A stranger's voter stops before the others have heard it

Found by `HistoryTest.aVoterOnAnotherClustersFolderStopsAndLeavesItAlone`, when another fix changed the order of its simulation's events.

**How it showed.** A voter on another cluster's folder stopped, as it must. Another's status said "waiting to hear from controller-1", and not that its folder holds another history.

**Cause.** It stopped as soon as it had heard both others. Its own link to one of them was not up yet, so that one never got its greeting.

**Fix.** A voter that is outvoted before it has read its folder goes on greeting for four beats (`Admission`). The test is unchanged, and shows it.

**Cost.** Such a voter stops, or empties its outdated folder, 200 ms later.
