package io.freshet.kafka.feed;

import io.freshet.kafka.feed.Proof.Claim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/** Questions about one topic, all to one process of a broker. Once the connection has broken, none is answered. */
final class Line {
    private final Wire wire;
    private final Node node;
    private long connection = -1;
    private boolean isCutOff;

    Line(Wire wire, Node node) {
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

    long connection() {
        return connection;
    }

    /** By partition, where the first later epoch begins or else the log ends; or -1 if the broker can't say. */
    Map<Integer, Long> endsOf(List<Claim> claims, ToIntFunction<Claim> epoch) {
        OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
        topics.add(new OffsetForLeaderTopic()
                .setTopic(claims.getFirst().partition().topic())
                .setPartitions(claims.stream()
                        .map(claim -> new OffsetForLeaderPartition()
                                .setPartition(claim.partition().partition())
                                .setLeaderEpoch(epoch.applyAsInt(claim))
                                .setCurrentLeaderEpoch(claim.leader().epoch()))
                        .toList()));
        Map<Integer, Long> ends = new HashMap<>();
        if (ask(OffsetsForLeaderEpochRequest.Builder.forConsumer(topics))
                instanceof OffsetsForLeaderEpochResponse answer) {
            for (EpochEndOffset end : answer.data().topics().iterator().next().partitions()) {
                if (Wire.isFine(end.errorCode())) {
                    ends.put(end.partition(), end.endOffset());
                }
            }
        }
        return ends;
    }

    List<PartitionData> fetch(
            List<Claim> claims, ToLongFunction<Claim> offset, ToIntFunction<Claim> bytes, IsolationLevel isolation) {
        Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
        claims.forEach(claim -> wanted.put(
                claim.partition().topicPartition(),
                new FetchRequest.PartitionData(
                        claim.partition().topicId(),
                        offset.applyAsLong(claim),
                        FetchRequest.INVALID_LOG_START_OFFSET,
                        bytes.applyAsInt(claim),
                        claim.leader().fence())));
        return partitionsIn(ask(FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 0, wanted)
                .isolationLevel(isolation)));
    }

    /** One at a time, since a request that waits behind a quota would time out. */
    @Nullable
    AbstractResponse ask(AbstractRequest.Builder<?> request) {
        if (isCutOff) {
            return null;
        }
        Wire.Call call = wire.send(node, request);
        wire.await(List.of(call));
        isCutOff = call.answer() == null || (connection >= 0 && connection != call.connection());
        connection = call.connection();
        return isCutOff ? null : call.answer();
    }
}
