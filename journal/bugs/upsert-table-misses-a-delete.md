# An upsert table kept a key whose delete the cleaner had removed

**Found by** a model testing Kafka sources, and a model trying the suspected bugs.

**How it showed.** In four ways: the delete was in a partition that had been added, `delete.retention.ms` was under a second, it was raised or compaction ended during the outage, or the last leader's clock had been an hour ahead.

**Cause.** The check spared partitions that had not been read, assumed a second at least, went by the present settings, and subtracted one machine's wall clock from another's.

**Fix.** Holes are now facts, so the exceptions that kept markers from raising alarms have gone. The cursor has the settings and the controller's ticks of the last cut. See [the entry on evidence](../kafka-evidence.md).

**Test.** `LossesTest`, `TopicLossesTest`, the two `wrong/upsert-table-misses-a-delete-*.py`, `wrong/retention-that-is-raised-in-an-outage-hides-missed-deletes.py` and `wrong/one-wrong-clock-hides-a-missed-delete.py`.

**Cost.** A topic that keeps deletes for under a second stops its source whenever the cleaner gets ahead of it by that much.

**Also shown by** `wrong/upsert-table-misses-a-delete-in-a-partition-that-it-has-not-read` and `wrong/upsert-table-misses-a-delete-that-is-cleaned-within-a-second`.
