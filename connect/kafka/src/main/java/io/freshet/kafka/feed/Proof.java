package io.freshet.kafka.feed;

import io.freshet.core.Check;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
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
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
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
 * Asks one broker whether its logs of a topic have what was read before some {@link Mark}s: by where each one's epoch ends, and by reading
 * its {@link Anchor} again. A log loses its tail only while its broker is down or doesn't lead, so an answer holds for one connection and epoch.
 */
final class Proof {
    private static final int PARTITIONS_AT_ONCE = 256;

    /** A producer's usual limit. A bigger batch takes a fetch of its own. */
    private static final int BATCH_BYTES = 16 << 10;

    /** How much faster than the last each further guess at a log's latest timestamp rises. */
    private static final int GROWTH = 16;

    sealed interface Verdict {}

    /** @param at the mark, with what it lacked for the next proof */
    record Proved(Mark at, Leader leader, long connection) implements Verdict {}

    /**
     * @param upto the log that was read and the leader's share nothing from this offset on
     * @param isExact whether they share all before it
     */
    record Lost(Mark at, long upto, boolean isExact) implements Verdict {}

    record Unknown() implements Verdict {}

    /** @param onVerdict is not called while it is unknown */
    record Claim(TopicIdPartition partition, Mark at, Leader leader, Consumer<Verdict> onVerdict) {
        /** The leader's own ends where its log does. */
        private int epoch() {
            return at.epoch() < 0 ? leader.epoch() : Math.min(at.epoch(), leader.epoch());
        }

        private @Nullable Anchor anchor() {
            return at.anchor() != null && at.anchor().hasRecord() ? at.anchor() : null;
        }

        private long lastOffset() {
            Anchor anchor = anchor();
            return anchor == null ? Math.max(0, at.next() - 1) : anchor.offset();
        }
    }

    private final Wire wire;
    private final Node node;

    /** Anchors whose timestamps are to be checked against the log: new ones, and those whose record the cleaner has taken. */
    private final Map<Claim, Anchor> timed = new HashMap<>();

    private long connection = -1;
    private boolean isCutOff;

    Proof(Wire wire, Node node) {
        this.wire = wire;
        this.node = node;
    }

    /** The partitions in the answer to a fetch, if there is one. */
    static List<PartitionData> partitionsIn(@Nullable AbstractResponse fetched) {
        List<PartitionData> partitions = new ArrayList<>();
        if (fetched instanceof FetchResponse answer
                && Wire.isFine(answer.error().code())) {
            answer.data().responses().forEach(topic -> partitions.addAll(topic.partitions()));
        }
        return partitions;
    }

    void judge(List<Claim> all) {
        for (List<Claim> claims :
                all.stream().gather(Gatherers.windowFixed(PARTITIONS_AT_ONCE)).toList()) {
            for (Claim claim : readAnchors(compareEpochs(claims))) {
                readAnchors(List.of(claim));
            }
            for (long step = 1; !timed.isEmpty(); step = step < Long.MAX_VALUE / GROWTH ? step * GROWTH : step) {
                compareTimes(step);
            }
        }
    }

    /** Gives those that pass. */
    private List<Claim> compareEpochs(List<Claim> claims) {
        if (claims.getFirst().leader.epoch() < 0) {
            return claims;
        }
        OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
        topics.add(new OffsetForLeaderTopic()
                .setTopic(claims.getFirst().partition.topic())
                .setPartitions(claims.stream()
                        .map(claim -> new OffsetForLeaderPartition()
                                .setPartition(claim.partition.partition())
                                .setLeaderEpoch(claim.epoch())
                                .setCurrentLeaderEpoch(claim.leader.epoch()))
                        .toList()));
        List<Claim> passed = new ArrayList<>();
        if (ask(OffsetsForLeaderEpochRequest.Builder.forConsumer(topics))
                instanceof OffsetsForLeaderEpochResponse answer) {
            for (EpochEndOffset end : answer.data().topics().iterator().next().partitions()) {
                Claim claim = find(claims, end.partition());
                Mark at = claim.at;
                if (!Wire.isFine(end.errorCode())) {
                    continue;
                }
                if (end.endOffset() >= 0 && end.endOffset() < at.next()) {
                    claim.onVerdict.accept(new Lost(at, end.endOffset(), claim.epoch() < claim.leader.epoch()));
                } else if (at.next() > 0 && at.epoch() > claim.leader.epoch()) {
                    claim.onVerdict.accept(new Lost(at, at.next(), false));
                } else {
                    passed.add(claim);
                }
            }
        }
        return passed;
    }

    /** Gives those whose batches found no room beside the others. */
    private List<Claim> readAnchors(List<Claim> claims) {
        List<Claim> left = new ArrayList<>();
        if (claims.isEmpty()) {
            return left;
        }
        Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
        claims.forEach(claim -> wanted.put(
                claim.partition.topicPartition(),
                new FetchRequest.PartitionData(
                        claim.partition.topicId(),
                        claim.lastOffset(),
                        FetchRequest.INVALID_LOG_START_OFFSET,
                        claim.at.next() == 0 ? 0 : BATCH_BYTES,
                        claim.leader.fence())));
        for (PartitionData fetched :
                partitionsIn(ask(FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 0, wanted)))) {
            Claim claim = find(claims, fetched.partitionIndex());
            if (claim.at.next() == 0 || fetched.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
                // Retention has taken all that was read.
                prove(claim, claim.at.anchor());
            } else if (Wire.isFine(fetched.errorCode()) && fetched.highWatermark() > claim.lastOffset()) {
                Iterator<? extends RecordBatch> batches =
                        FetchResponse.recordsOrFail(fetched).batchIterator();
                if (batches.hasNext()) {
                    compare(claim, anchorIn(batches.next(), claim.lastOffset()));
                } else if (claims.size() > 1) {
                    left.add(claim);
                } else {
                    compare(claim, Anchor.withoutRecord(0));
                }
            }
        }
        return left;
    }

    private static Anchor anchorIn(RecordBatch batch, long offset) {
        batch.ensureValid();
        try (CloseableIterator<Record> records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
            while (records.hasNext()) {
                Record record = records.next();
                if (record.offset() == offset) {
                    return Anchor.at(record, batch.maxTimestamp());
                }
            }
        }
        return Anchor.withoutRecord(batch.maxTimestamp());
    }

    private void compare(Claim claim, Anchor found) {
        Anchor anchor = claim.anchor();
        if (anchor == null || !found.hasRecord()) {
            timed.put(claim, anchor == null ? found : anchor);
        } else if (anchor.checksum() == found.checksum()) {
            prove(claim, anchor);
        } else {
            claim.onVerdict.accept(new Lost(claim.at, anchor.offset(), false));
        }
    }

    /**
     * A record that is later than all which were read is not among them, so it can't lie before a mark. A new anchor's timestamp is only
     * a guess, which rises until there is none.
     */
    private void compareTimes(long stepMillis) {
        Map<Claim, Anchor> asked = new HashMap<>(timed);
        timed.clear();
        Map<TopicPartition, ListOffsetsPartition> wanted = new HashMap<>();
        asked.forEach((claim, anchor) -> wanted.put(
                claim.partition.topicPartition(),
                new ListOffsetsPartition()
                        .setPartitionIndex(claim.partition.partition())
                        .setTimestamp(anchor.laterMillis())
                        .setCurrentLeaderEpoch(claim.leader.epoch())));
        if (!(ask(ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                        .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(wanted)))
                instanceof ListOffsetsResponse answer)) {
            return;
        }
        for (ListOffsetsPartitionResponse first : answer.topics().getFirst().partitions()) {
            Claim claim = find(asked.keySet(), first.partitionIndex());
            Anchor anchor = Check.notNull(asked.get(claim), "the anchor");
            if (!Wire.isFine(first.errorCode())) {
                continue;
            }
            if (first.offset() < 0 || first.offset() >= claim.at.next() || first.timestamp() <= anchor.latestMillis()) {
                prove(claim, anchor);
            } else if (claim.anchor() != null) {
                claim.onVerdict.accept(new Lost(claim.at, first.offset(), false));
            } else {
                long guess = Math.min(first.timestamp(), Long.MAX_VALUE - stepMillis) + stepMillis;
                timed.put(claim, new Anchor(anchor.offset(), anchor.checksum(), guess));
            }
        }
    }

    private void prove(Claim claim, @Nullable Anchor anchor) {
        claim.onVerdict.accept(new Proved(new Mark(claim.at.next(), claim.epoch(), anchor), claim.leader, connection));
    }

    /** Null once the connection has broken. One at a time, since a request that waits behind a quota would time out. */
    private @Nullable AbstractResponse ask(AbstractRequest.Builder<?> request) {
        if (isCutOff) {
            return null;
        }
        Wire.Call call = wire.send(node, request);
        wire.await(List.of(call));
        isCutOff = call.answer() == null || (connection >= 0 && connection != call.connection());
        connection = call.connection();
        return isCutOff ? null : call.answer();
    }

    private static Claim find(Collection<Claim> claims, int partition) {
        return claims.stream()
                .filter(claim -> claim.partition.partition() == partition)
                .findFirst()
                .orElseThrow();
    }
}
