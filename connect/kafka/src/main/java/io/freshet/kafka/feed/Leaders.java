package io.freshet.kafka.feed;

import io.freshet.connect.api.Stall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Reads each partition's stable end from its true leader. A broker that has been deposed may not know it, but its successor does. So an
 * end counts only if the brokers of all the partition's live replicas answer too, and none knows a later epoch. It belongs to one thread.
 */
final class Leaders implements AutoCloseable {
    private static final int RETRY_MILLIS = 20;

    /** Both are by topic and partition. */
    record Ends(Map<String, List<Leader>> leaders, Map<String, long[]> offsets) {}

    /** What a broker says of a partition. It has no leader during an election. */
    private record View(int epoch, @Nullable Leader leader, Set<Node> liveReplicas) {}

    private final Brokers brokers;
    private final Wire wire;
    private Map<TopicPartition, View> known = Map.of();

    Leaders(Brokers brokers) {
        this.brokers = brokers;
        this.wire = new Wire(brokers);
    }

    /** They have all that was committed before this call. */
    Ends read(List<Brokers.Topic> topics) throws Stall {
        List<String> names = topics.stream().map(Brokers.Topic::name).distinct().toList();
        Set<Node> asked = new HashSet<>();
        known.values().forEach(view -> asked.addAll(view.liveReplicas));
        topics.stream()
                .filter(topic -> !known.containsKey(new TopicPartition(topic.name(), 0)))
                .forEach(topic -> asked.addAll(topic.holders()));
        long deadline = System.nanoTime() + Brokers.PATIENCE.toNanos();
        while (true) {
            List<Wire.Call> listings = askForEnds();
            List<Wire.Call> descriptions = asked.stream()
                    .map(node -> wire.send(node, MetadataRequest.Builder.forTopicNames(names, false)))
                    .toList();
            wire.await(Stream.concat(listings.stream(), descriptions.stream()).toList());
            Map<Node, MetadataResponse> answers = new HashMap<>();
            for (Wire.Call call : descriptions) {
                if (call.answer() instanceof MetadataResponse answer) {
                    answers.put(call.node, answer);
                }
            }
            Map<TopicPartition, View> before = known;
            known = latestViews(topics, answers);
            Ends ends = known.equals(before)
                            && known.values().stream()
                                    .allMatch(view -> answers.keySet().containsAll(view.liveReplicas))
                    ? endsIn(names, listings)
                    : null;
            if (ends != null) {
                return ends;
            }
            if (System.nanoTime() - deadline > 0) {
                throw brokers.stallFor(new TimeoutException());
            }
            if (!answers.isEmpty()) {
                Map<Integer, Node> live = new HashMap<>();
                answers.values().forEach(answer -> live.putAll(answer.brokersById()));
                known.values().forEach(view -> view.liveReplicas.forEach(node -> live.put(node.id(), node)));
                asked.clear();
                asked.addAll(live.values());
            }
            if (known.equals(before)) {
                wire.poll(RETRY_MILLIS);
            }
        }
    }

    @Override
    public void close() {
        wire.close();
    }

    private List<Wire.Call> askForEnds() {
        Map<Node, Map<TopicPartition, ListOffsetsPartition>> requests = new HashMap<>();
        known.forEach((partition, view) -> {
            if (view.leader != null) {
                requests.computeIfAbsent(view.leader.node(), _ -> new HashMap<>())
                        .put(
                                partition,
                                new ListOffsetsPartition()
                                        .setPartitionIndex(partition.partition())
                                        .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)
                                        .setCurrentLeaderEpoch(view.epoch));
            }
        });
        return requests.entrySet().stream()
                .map(request -> wire.send(
                        request.getKey(),
                        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_COMMITTED)
                                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(request.getValue()))))
                .toList();
    }

    /** Of those with one epoch, the leader's own counts. */
    private static Map<TopicPartition, View> latestViews(
            List<Brokers.Topic> topics, Map<Node, MetadataResponse> answers) throws Stall {
        Map<String, String> ids = new HashMap<>();
        for (Brokers.Topic topic : topics) {
            if (!topic.id().equals(Objects.requireNonNullElse(ids.put(topic.name(), topic.id()), topic.id()))) {
                throw Brokers.topicGone();
            }
        }
        Map<TopicPartition, View> views = new HashMap<>();
        answers.forEach((node, answer) -> {
            for (TopicMetadata topic : answer.topicMetadata()) {
                if (!Wire.isFine(topic.error().code())
                        || !topic.topicId().toString().equals(ids.get(topic.topic()))) {
                    continue;
                }
                for (PartitionMetadata partition : topic.partitionMetadata()) {
                    View view = viewOf(partition, answer.brokersById());
                    boolean isOwn = view.leader != null && view.leader.node().id() == node.id();
                    views.merge(
                            partition.topicPartition,
                            view,
                            (other, _) ->
                                    view.epoch > other.epoch || (view.epoch == other.epoch && isOwn) ? view : other);
                }
            }
        });
        for (Brokers.Topic topic : topics) {
            // Another topic's broker may not have heard of this one yet.
            if (!views.containsKey(new TopicPartition(topic.name(), 0))
                    && topic.holders().stream().anyMatch(answers::containsKey)) {
                throw Brokers.topicGone();
            }
        }
        return views;
    }

    private static View viewOf(PartitionMetadata partition, Map<Integer, Node> live) {
        int epoch = partition.leaderEpoch.orElse(-1);
        return new View(
                epoch,
                partition
                        .leaderId
                        .filter(_ -> partition.error != Errors.LEADER_NOT_AVAILABLE)
                        .map(live::get)
                        .map(node -> new Leader(node, epoch))
                        .orElse(null),
                partition.replicaIds.stream()
                        .filter(id -> live.containsKey(id) && !partition.offlineReplicaIds.contains(id))
                        .map(live::get)
                        .collect(Collectors.toSet()));
    }

    /** Null unless every leader has given its end. */
    private @Nullable Ends endsIn(List<String> names, List<Wire.Call> listings) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        for (Wire.Call call : listings) {
            if (call.answer() instanceof ListOffsetsResponse answer) {
                answer.topics()
                        .forEach(topic -> topic.partitions().stream()
                                .filter(partition -> Wire.isFine(partition.errorCode()))
                                .forEach(partition -> offsets.put(
                                        new TopicPartition(topic.name(), partition.partitionIndex()),
                                        partition.offset())));
            }
        }
        Ends ends = new Ends(new HashMap<>(), new HashMap<>());
        for (String name : names) {
            List<Leader> leaders = new ArrayList<>();
            for (View view = known.get(new TopicPartition(name, 0));
                    view != null && view.leader != null;
                    view = known.get(new TopicPartition(name, leaders.size()))) {
                leaders.add(view.leader);
            }
            if (leaders.isEmpty()) {
                return null;
            }
            ends.leaders.put(name, leaders);
            ends.offsets.put(
                    name,
                    IntStream.range(0, leaders.size())
                            .mapToLong(partition -> offsets.getOrDefault(new TopicPartition(name, partition), 0L))
                            .toArray());
        }
        return offsets.keySet().equals(known.keySet()) ? ends : null;
    }
}
