# `string_agg` failed at 16 MB

**How it showed.** A model testing as a new user took `md5(string_agg(...))` of 20 MB (`promise/checksum-by-string-agg-fails-at-16-mb`). The manual allows a computed value 64 MiB.

**Cause and fix.** `Listing` had a limit of its own. It now has that of every computed value.

**Test.** `ScaleTest.anAggregatedValueMayBeAsLongAsAnyOther`.

**A wrong guess.** The new limit had no cluster version. We argued, by reading, that it acts within one run, whose workers are all of one build, and that the earlier build would only give its error.
[A tester showed otherwise](failing-view-escapes-the-check-at-a-takeover.md). It now holds from version 6.

**Cost.** The raise computes every view with `string_agg`, `array_agg` or their like again.
