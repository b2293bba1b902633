# A controller's voter that was replaced from an old file was ignored

Script: `controller-voter-replaced-from-an-old-file-is-ignored`.

**How it showed.** After `replace`, the other two voters waited for good to hear from "controller-3, which has moved". It was found by reading, and the developer then reproduced it.

**Cause.** Voters [remember each other's moves](replaced-voter-votes-beside-its-replacement.md) by the version of the membership, which was its epoch plus the moves made without a leader.
A command that knew of neither gave the new voter a lower version than the lost one had. And with the old file's address it made no move at all.

**Fix.** For the controller's voters a later move outranks any epoch, as it does when memberships are merged. Without a leader, `replace` asks the other two voters how many moves their
folders remember, and counts one more, even if the address is the same.

**Wrong guess.** The first script only had an old file, and passed without the fix. Restarted voters take the membership from their logs before they have a leader, and the command asks them.
The script now kills the voters after they have met the first replacement, and before its move is logged.

**Test.** `HistoryTest.aVoterThatIsMovedByTheHolderOfAnOldFileIsHeard`. It needs the new call, so it was not run without the fix. The script was, and showed the bug.

**Cost.** A protocol `consensus-moves`. Replacing a voter of a controller that has no leader always leads to a new epoch.
