# Subscribers can't resume from the last frontier before an upgrade (open)

Script: `promise/subscribers-cannot-resume-across-an-upgrade`. Found by a tester who had not written the code, with the checker's `upgrade`.

**How it shows.** After an upgrade, `AFTER` the view's last frontier gives `72000`, however new it is. No answer is wrong.

**Cause.** An upgrade renews each view as a replacement, since its answers may have been corrected. The old and the new definition may both have published that frontier.

**Tried.** Nothing yet. The checksums that a shard keeps could tell when the two agree there.
