# `string_agg` failed at 16 MB

**How it showed.** A model testing as a new user took `md5(string_agg(...))` of 20 MB (`promise/checksum-by-string-agg-fails-at-16-mb`). The manual allows a computed value 64 MiB.

**Cause and fix.** `Listing` had a limit of its own. It now has that of every computed value.

**Test.** `ScaleTest.anAggregatedValueMayBeAsLongAsAnyOther`.

**Cost.** The limit has no version. While two builds run side by side, such a view can fail on one and have its row on the other.

**Why it has no cluster version.** By reading: the limit is applied within one run, whose workers are all of one build, and no plan or message holds it.
During an upgrade a view with such a value fails with `54000` on the earlier build, as it did before, and has its right rows on the later one.
