# A RESYNC during an outage accepted a later loss

**Found by** a model trying the suspected bugs.

**How it showed.** A record that retention removed 20 s after the `RESYNC` was skipped, with no stop.

**Cause.** Any gap was accepted while the catalog counted more `RESYNC`s than the log.

**Fix.** Every loss is logged before the source stops, together with that count, and a `RESYNC` accepts only a table that has one. It also accepts what retention has taken from that table since. Otherwise an operator could never catch up with a topic whose retention is at work.

**Test.** `LossesTest`, `TopicLossesTest`, and `lost/resync-during-an-outage-accepts-a-later-loss.py`.

**Cost.** A `RESYNC` that is given ahead of the stop has to be given again.
