# Subscribers can't resume from the last frontier before an upgrade

Script: `promise/subscribers-cannot-resume-across-an-upgrade`. Found by a tester who had not written the code, with the checker's `upgrade`.

**How it shows.** After an upgrade, `AFTER` the view's last frontier gives `72000`, however new it is. No answer is wrong.

**Cause.** An upgrade renews each view as a replacement, since its answers may have been corrected. The old and the new definition may both have published that frontier.

**Fix.** The switch records whether a client at that frontier can only have the new definition's rows. That is so if the stores' checksums of both agree there, or if the old one had not got that far when it closed,
since this build shows it to nobody. A shard gives no checksum for rows that it has corrected, or that it lacked when it came back or took the view over.

**Test.** `RenewalSimulationTest`: `aSubscriberResumesFromTheLastFrontierIfTheRowsAreTheSame` and `aFrontierThatOnlyTheNewDefinitionShowedIsItsOwn` were seen failing without the fix. Two more keep the refusal where the rows differ,
and the correction from an earlier frontier. The script passes.

**Cost.** Optional fields in two commands, in the catalog's switch and in a view's status. If the rows differ at the last frontier it still gives `72000`: a client there may have either.
A frontier before that of the switch still works for only `views.retired_seconds`.

## A resumed subscriber kept a row that the upgrade had corrected

Script: `wrong/resumed-subscriber-keeps-rows-that-an-upgrade-corrected`. The developer found it by reading, while asking whether the old definition's checksum could be trusted, and then saw it with release 0.2.0.

**Cause.** The new build fills the old definition again too. If its plan now gives other rows and nothing has been written, that step moves no frontier, and the history leaves such steps out.
A subscriber from an earlier frontier was sent the difference from rows that it never had.

**Fix.** Such a fill ends the view's history, and leaves a tombstone at its frontier, so those subscribers get `72000`. Fills that earlier releases logged do as before.

**A wrong guess.** The script's first views were corrected only by their new plans, and resumed rightly. It takes an answer that changes under the same plan, here a zone's abbreviation.

**Test.** The script, seen failing without the fix, and `ShardTest.aFillThatCorrectsAViewAtItsFrontierEndsItsHistory`, which needs the new methods.

## The same, after a shard lost the view's last steps

The developer found it by reading. The fill then moves the frontier, so it left no tombstone, and a subscriber at the refilled frontier was taken to have the refilled rows.

**Fix.** The shard tells mirrors how far the view may have come in what it lost. If an earlier release planned the view, `AFTER` that very frontier gives `72000`. No other is in doubt: earlier ones are in the history from before the fill, or in none.

**Not chosen.** A tombstone there would also refuse every earlier frontier, after any upgrade in which the view was a step behind.

**Test.** `RenewalSimulationTest.aFrontierWhoseRowsTheStoresHaveLostIsRefused`. It shows the refusal, and not wrong rows, which take two builds.
