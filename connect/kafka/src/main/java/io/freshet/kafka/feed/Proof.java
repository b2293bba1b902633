package io.freshet.kafka.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * Asks a leader whether its log has what was read before a {@link Mark}: by where the mark's epoch ends, and by reading the
 * {@link Anchor} again. A log loses its tail only while its broker is down or doesn't lead, so the answer holds for one connection and epoch.
 */
final class Proof {
    sealed interface Verdict {}

    /** @param at the mark, with what it lacked for the next proof */
    record Proved(Mark at, Leader leader, long connection) implements Verdict {}

    /**
     * @param upto the log that was read and the leader's share nothing from this offset on
     * @param isExact whether they share all before it
     */
    record Lost(Mark at, long upto, boolean isExact) implements Verdict {}

    record Unknown() implements Verdict {}

    private final Wire wire;
    private final TopicIdPartition partition;
    private final Mark at;
    private final Leader leader;
    private final long offset;
    private final Wire.@Nullable Call epochEnd;
    private final Wire.Call lastBatch;

    Proof(Wire wire, TopicIdPartition partition, Mark at, Leader leader) {
        this.wire = wire;
        this.partition = partition;
        this.at = at;
        this.leader = leader;
        this.offset =
                at.anchor() == null ? Math.max(0, at.next() - 1) : at.anchor().offset();
        this.epochEnd = leader.epoch() < 0 ? null : wire.send(leader.node(), askForEpochEnd());
        this.lastBatch = wire.send(
                leader.node(),
                FetchRequest.Builder.forConsumer(
                        ApiKeys.FETCH.latestVersion(),
                        0,
                        0,
                        Map.of(
                                partition.topicPartition(),
                                new FetchRequest.PartitionData(
                                        partition.topicId(),
                                        offset,
                                        FetchRequest.INVALID_LOG_START_OFFSET,
                                        1,
                                        leader.fence()))));
    }

    /** The partitions in the answer to a fetch, if there is one. */
    static List<PartitionData> partitionsIn(Wire.Call fetch) {
        List<PartitionData> partitions = new ArrayList<>();
        if (fetch.answer() instanceof FetchResponse answer
                && Wire.isFine(answer.error().code())) {
            answer.data().responses().forEach(topic -> partitions.addAll(topic.partitions()));
        }
        return partitions;
    }

    /** Waits for the answers. */
    Verdict verdict() {
        wire.await(epochEnd == null ? List.of(lastBatch) : List.of(epochEnd, lastBatch));
        if (epochEnd != null) {
            if (!(epochEnd.answer() instanceof OffsetsForLeaderEpochResponse answer)
                    || epochEnd.connection() != lastBatch.connection()) {
                return new Unknown();
            }
            EpochEndOffset end =
                    answer.data().topics().iterator().next().partitions().getFirst();
            if (!Wire.isFine(end.errorCode())) {
                return new Unknown();
            } else if (end.endOffset() >= 0 && end.endOffset() < at.next()) {
                return new Lost(at, end.endOffset(), epoch() < leader.epoch());
            } else if (at.next() > 0 && at.epoch() > leader.epoch()) {
                return new Lost(at, at.next(), false);
            }
        }
        List<PartitionData> fetched = partitionsIn(lastBatch);
        if (fetched.isEmpty()) {
            return new Unknown();
        } else if (at.next() == 0 || fetched.getFirst().errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
            // Retention has taken the record.
            return proved(at.anchor());
        }
        return Wire.isFine(fetched.getFirst().errorCode()) ? compare(fetched.getFirst()) : new Unknown();
    }

    private Verdict compare(PartitionData fetched) {
        for (RecordBatch batch : FetchResponse.recordsOrFail(fetched).batches()) {
            batch.ensureValid();
            try (CloseableIterator<Record> records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
                while (records.hasNext()) {
                    Record record = records.next();
                    if (record.offset() == offset) {
                        return compare(Anchor.at(record, batch.maxTimestamp()));
                    }
                }
            }
        }
        // The cleaner has taken the record, unless a new leader has yet to learn how much is replicated.
        Anchor anchor = at.anchor();
        if (fetched.highWatermark() <= offset) {
            return new Unknown();
        }
        return anchor == null ? proved(null) : compareTimes(anchor);
    }

    /** A record that is later than all which were read is not among them, so it can't lie before the mark. */
    private Verdict compareTimes(Anchor anchor) {
        ListOffsetsPartition later = new ListOffsetsPartition()
                .setPartitionIndex(partition.partition())
                .setTimestamp(anchor.laterMillis())
                .setCurrentLeaderEpoch(leader.epoch());
        Wire.Call call = wire.send(
                leader.node(),
                ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                        .setTargetTimes(
                                ListOffsetsRequest.toListOffsetsTopics(Map.of(partition.topicPartition(), later))));
        wire.await(List.of(call));
        if (!(call.answer() instanceof ListOffsetsResponse answer)) {
            return new Unknown();
        }
        ListOffsetsPartitionResponse first =
                answer.topics().getFirst().partitions().getFirst();
        if (!Wire.isFine(first.errorCode())) {
            return new Unknown();
        }
        return first.offset() >= 0 && first.offset() < at.next() ? new Lost(at, first.offset(), false) : proved(anchor);
    }

    private Verdict compare(Anchor found) {
        Anchor anchor = at.anchor();
        if (anchor == null) {
            return proved(found);
        }
        return anchor.checksum() == found.checksum() ? proved(anchor) : new Lost(at, offset, false);
    }

    private Verdict proved(@Nullable Anchor anchor) {
        return new Proved(new Mark(at.next(), epoch(), anchor), leader, lastBatch.connection());
    }

    /** The leader's own ends where its log does. */
    private int epoch() {
        return at.epoch() < 0 ? leader.epoch() : Math.min(at.epoch(), leader.epoch());
    }

    private OffsetsForLeaderEpochRequest.Builder askForEpochEnd() {
        OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
        topics.add(new OffsetForLeaderTopic()
                .setTopic(partition.topic())
                .setPartitions(List.of(new OffsetForLeaderPartition()
                        .setPartition(partition.partition())
                        .setLeaderEpoch(epoch())
                        .setCurrentLeaderEpoch(leader.epoch()))));
        return OffsetsForLeaderEpochRequest.Builder.forConsumer(topics);
    }
}
