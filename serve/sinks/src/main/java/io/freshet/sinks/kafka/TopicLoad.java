package io.freshet.sinks.kafka;

import io.freshet.core.storage.Scratch;
import io.freshet.sinks.run.TargetException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Compares a view's rows with what a topic adds up to, both for consumers that skip aborted records and for those that don't. */
final class TopicLoad {
    private final TopicContents contents;
    private final AbortedKeys aborted;

    // The keys that the load has not come to.
    private final LatestRecords committed;
    private final LatestRecords uncommitted;

    /** @param everything reads aborted records too */
    TopicLoad(
            TopicAdmin admin,
            TopicReader everything,
            Map<TopicPartition, Long> ends,
            Seals seals,
            RowRecords records,
            AbortedKeys aborted,
            Scratch scratch) {
        this.aborted = aborted;
        contents = new TopicContents(ends.size(), seals, scratch);
        committed = new LatestRecords(scratch);
        uncommitted = new LatestRecords(scratch);
        admin.readAll(ends, record -> {
            boolean isSinks = contents.add(record);
            if (record.key() != null) {
                committed.put(record.partition(), record.key(), isSinks ? record.value() : null);
            }
        });
        // A later record may be another producer's, which the first reading did not find.
        everything.read(Map.of(), ends, record -> {
            if (TopicReader.isBefore(record, ends) && records.isInPlace(record)) {
                uncommitted.put(record.partition(), record.key(), record.value());
            }
        });
    }

    /** What must be sent for the topic to have this row, if anything. */
    Optional<Outgoing> compare(Outgoing put) {
        byte[] value = Objects.requireNonNull(put.value());
        boolean isLast = uncommitted.remove(put.partition(), put.key(), value);
        if (committed.remove(put.partition(), put.key(), value)) {
            return isLast && !aborted.mayHaveAnyIn(put.partition()) ? Optional.empty() : Optional.of(put.repeated());
        }
        contents.overwrite(put.partition(), put.key());
        return Optional.of(put);
    }

    /** Gives a tombstone for each key that no row had. */
    void deleteRest(Consumer<Outgoing> out) throws TargetException {
        if (contents.hasForeignValues()) {
            throw TargetException.refusal(TopicSurvey.FOREIGN_RECORDS);
        }
        committed.forEach((key, partition) -> {
            var _ = uncommitted.forget(partition, key);
            out.accept(new Outgoing(partition, key, null, false));
        });
        uncommitted.forEach((key, partition) -> out.accept(new Outgoing(partition, key, null, true)));
    }
}
