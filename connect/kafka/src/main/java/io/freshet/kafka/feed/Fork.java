package io.freshet.kafka.feed;

import io.freshet.connect.api.Stall;
import io.freshet.kafka.feed.Anchor.Reign;
import io.freshet.kafka.feed.Proof.Claim;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a leader's log parts from the one that was read. A log only grows while one broker leads it, so two logs part where an epoch
 * begins, and one record shows that they share a {@link Reign} as far as both have it. The number of its epoch doesn't, since brokers that
 * are put back count the same epochs again.
 */
final class Fork {
    private static final int SURVIVOR_BYTES = 256 << 10;
    private static final int MOST_FETCHES = 16;

    /** What a log's records show of a reign. */
    enum Kinship {
        SHARED,
        FOREIGN,
        UNKNOWN
    }

    /** Judges records that have outlasted a cleaning of all that was read, so that each was the last of its key. */
    interface Witness {
        Kinship judge(Claim claim, List<ConsumerRecord<byte[], byte[]>> survivors) throws Stall;
    }

    private static final class Unanswered extends Exception {
        private static final long serialVersionUID = 1;
    }

    private final Line line;
    private final Claim claim;
    private final Anchor anchor;
    private final Witness witness;

    /** The logs share nothing from here on. */
    private long upto;

    Fork(Line line, Claim claim, Anchor anchor, Witness witness) {
        this.line = line;
        this.claim = claim;
        this.anchor = anchor;
        this.witness = witness;
        this.upto = claim.at().next();
    }

    /**
     * For a log that is known to share nothing from an offset on.
     *
     * @return nothing if the broker has not answered
     */
    OptionalLong before(long offset) throws Stall {
        upto = offset;
        return search(false);
    }

    /** For a log whose cleaner has taken the anchor's record. It gives the mark's own offset if they don't part before that. */
    OptionalLong afterCleaning() throws Stall {
        return search(true);
    }

    private OptionalLong search(boolean isCleaned) throws Stall {
        try {
            long end = claim.at().next();
            for (Reign reign : anchor.reigns().reversed()) {
                Kinship kinship = reign.offset() < upto ? byFirstRecord(reign) : Kinship.FOREIGN;
                if (kinship == Kinship.UNKNOWN && isCleaned) {
                    kinship = bySurvivors(reign.offset(), end);
                }
                if (kinship == Kinship.FOREIGN) {
                    upto = Math.min(upto, reign.offset());
                } else if (!isCleaned || upto < claim.at().next()) {
                    return OptionalLong.of(within(reign));
                } else if (kinship == Kinship.SHARED) {
                    long shared = endOf(reign.epoch());
                    return OptionalLong.of(shared >= 0 && bySurvivors(shared, end) == Kinship.FOREIGN ? shared : upto);
                }
                end = reign.offset();
            }
            return OptionalLong.of(upto < claim.at().next() ? startOfEpochAt(upto) : upto);
        } catch (Unanswered _) {
            return OptionalLong.empty();
        }
    }

    /**
     * Where the logs part in the last reign that they may share. If that has another record in place of the anchor's, its broker was put
     * back with its memory, and no epoch says where. A record that is later than all which were read is still a bound.
     */
    private long within(Reign reign) throws Unanswered {
        long end = endOf(reign.epoch());
        if (end > upto && upto == anchor.offset()) {
            long later = firstAt(Math.clamp(anchor.latestMillis(), -1, Long.MAX_VALUE - 1) + 1);
            end = later > reign.offset() ? later : end;
        }
        return end < 0 ? upto : Math.min(upto, end);
    }

    /** For an offset at which the log has a record that was never read, or none: that whole epoch is new. */
    private long startOfEpochAt(long offset) throws Unanswered {
        RecordBatch batch = batchAt(offset);
        long start = endOf((batch == null ? claim.leader().epoch() : batch.partitionLeaderEpoch()) - 1);
        return start < 0 ? offset : Math.min(offset, start);
    }

    private Kinship byFirstRecord(Reign reign) throws Unanswered {
        RecordBatch batch = batchAt(reign.offset());
        Anchor found = batch == null ? null : Anchor.in(batch, reign.offset());
        return found == null ? Kinship.UNKNOWN : found.reigns().contains(reign) ? Kinship.SHARED : Kinship.FOREIGN;
    }

    private Kinship bySurvivors(long start, long end) throws Unanswered, Stall {
        long last = Math.min(end - 1, anchor.offset());
        long from = start > last ? start : Math.max(start, firstAt(ListOffsetsRequest.EARLIEST_TIMESTAMP));
        Kinship kinship = Kinship.UNKNOWN;
        for (long before = -1, left = MOST_FETCHES;
                kinship == Kinship.UNKNOWN && before < from && from <= last && left > 0;
                left--) {
            List<ConsumerRecord<byte[], byte[]>> survivors = new ArrayList<>();
            before = from;
            PartitionData fetched = fetch(from, SURVIVOR_BYTES, IsolationLevel.READ_COMMITTED);
            try (Unpacker unpacker = new Unpacker(
                    claim.partition().topicPartition(), new Mark(from, -1, null), fetched, BufferSupplier.NO_CACHING)) {
                long bytes = 0;
                for (Run run; bytes < SURVIVOR_BYTES && from <= last && (run = unpacker.next()) != null; ) {
                    run.records().stream()
                            .filter(record -> record.offset() <= last)
                            .forEach(survivors::add);
                    bytes += run.bytes();
                    from = run.after().next();
                }
            }
            if (survivors.stream().anyMatch(record -> record.timestamp() > anchor.latestMillis())) {
                return Kinship.FOREIGN;
            }
            kinship = survivors.isEmpty() ? Kinship.UNKNOWN : witness.judge(claim, survivors);
        }
        return kinship;
    }

    /** The first that reaches an offset. */
    private @Nullable RecordBatch batchAt(long offset) throws Unanswered {
        Iterator<? extends RecordBatch> batches = FetchResponse.recordsOrFail(
                        fetch(offset, 1, IsolationLevel.READ_UNCOMMITTED))
                .batchIterator();
        return batches.hasNext() ? batches.next() : null;
    }

    private PartitionData fetch(long offset, int bytes, IsolationLevel isolation) throws Unanswered {
        return line.fetch(List.of(claim), _ -> offset, _ -> bytes, isolation).stream()
                .filter(fetched ->
                        fetched.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code() || Wire.isFine(fetched.errorCode()))
                .findFirst()
                .orElseThrow(Unanswered::new);
    }

    private long endOf(int epoch) throws Unanswered {
        return epoch < 0
                ? -1
                : line
                        .endsOf(
                                List.of(claim),
                                _ -> Math.min(epoch, claim.leader().epoch()))
                        .values()
                        .stream()
                        .findFirst()
                        .orElseThrow(Unanswered::new);
    }

    /** The first offset with this timestamp or a later one, or -1. */
    private long firstAt(long millis) throws Unanswered {
        ListOffsetsPartition wanted = new ListOffsetsPartition()
                .setPartitionIndex(claim.partition().partition())
                .setTimestamp(millis)
                .setCurrentLeaderEpoch(claim.leader().epoch());
        if (line.ask(ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                        .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(
                                Map.of(claim.partition().topicPartition(), wanted))))
                instanceof ListOffsetsResponse answer) {
            ListOffsetsPartitionResponse first =
                    answer.topics().getFirst().partitions().getFirst();
            if (Wire.isFine(first.errorCode())) {
                return first.offset();
            }
        }
        throw new Unanswered();
    }
}
