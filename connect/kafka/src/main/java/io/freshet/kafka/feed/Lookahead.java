package io.freshet.kafka.feed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** Finds the transactions' batches that lie beyond a cut, open ones too. It reads each only once, and unpacks none. */
final class Lookahead implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final int FETCH_BYTES = 1 << 20;
    private static final int ANSWER_BYTES = 4 << 20;
    private static final int RETRY_MILLIS = 20;

    private static final class Tail {
        final Deque<Share> shares = new ArrayDeque<>();
        long next;

        /** The high watermark, as it was first given in this reading. */
        long end;
    }

    private record Fetch(Brokers.Topic topic, Wire.Call call) {}

    private final Brokers brokers;
    private Map<TopicPartition, Tail> tails = Map.of();
    private @Nullable Wire wire;

    Lookahead(Brokers brokers) {
        this.brokers = brokers;
    }

    /** Forgets what lies before a cut. */
    void moveTo(Cut cut) {
        Map<TopicPartition, Tail> kept = new HashMap<>();
        cut.ends().forEach((topic, ends) -> {
            for (int number = 0; number < ends.length; number++) {
                TopicPartition partition = new TopicPartition(topic, number);
                Tail tail = tails.getOrDefault(partition, new Tail());
                while (!tail.shares.isEmpty() && tail.shares.element().last() < ends[number]) {
                    tail.shares.remove();
                }
                tail.next = Math.max(tail.next, ends[number]);
                tail.end = Long.MAX_VALUE;
                kept.put(partition, tail);
            }
        });
        tails = kept;
    }

    /** Those that it has found so far, in order. */
    Map<TopicPartition, Iterable<Share>> shares() {
        Map<TopicPartition, Iterable<Share>> found = new HashMap<>();
        tails.forEach((partition, tail) -> found.put(partition, tail.shares));
        return found;
    }

    /** Reads on to where the logs end now. It gives false if that takes too long, and then goes on at the next call. */
    boolean read(Cut cut, List<Brokers.Topic> topics) {
        Wire open = wire == null ? new Wire(brokers) : wire;
        wire = open;
        Collection<Brokers.Topic> distinct = topics.stream()
                .collect(Collectors.toMap(Brokers.Topic::name, topic -> topic, (first, _) -> first))
                .values();
        for (long deadline = System.nanoTime() + PATIENCE.toNanos(); ; ) {
            List<Fetch> fetches = new ArrayList<>();
            for (Brokers.Topic topic : distinct) {
                wantedOf(topic, cut)
                        .forEach((node, wanted) -> fetches.add(new Fetch(
                                topic,
                                open.send(
                                        node,
                                        FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 0, wanted)
                                                .setMaxBytes(ANSWER_BYTES)))));
            }
            open.await(fetches.stream().map(Fetch::call).toList());
            boolean isAnswered = false;
            for (Fetch fetch : fetches) {
                for (PartitionData answer : Line.partitionsIn(fetch.call.answer())) {
                    isAnswered |=
                            take(tails.get(new TopicPartition(fetch.topic.name(), answer.partitionIndex())), answer);
                }
            }
            if (distinct.stream().allMatch(topic -> wantedOf(topic, cut).isEmpty())) {
                return true;
            } else if (System.nanoTime() - deadline > 0) {
                return false;
            } else if (!isAnswered) {
                open.poll(RETRY_MILLIS);
            }
        }
    }

    /** What it has found may be of topics that have since been made again. */
    void forget() {
        tails = Map.of();
    }

    @Override
    public void close() {
        if (wire != null) {
            wire.close();
        }
    }

    private Map<Node, Map<TopicPartition, FetchRequest.PartitionData>> wantedOf(Brokers.Topic topic, Cut cut) {
        Map<Node, Map<TopicPartition, FetchRequest.PartitionData>> wanted = new HashMap<>();
        List<Leader> leaders = cut.leadersOf(topic.name());
        for (int number = 0; number < leaders.size(); number++) {
            TopicPartition partition = new TopicPartition(topic.name(), number);
            Tail tail = tails.get(partition);
            if (tail != null && tail.next < tail.end) {
                wanted.computeIfAbsent(leaders.get(number).node(), _ -> new LinkedHashMap<>())
                        .put(
                                partition,
                                new FetchRequest.PartitionData(
                                        Uuid.fromString(topic.id()),
                                        tail.next,
                                        FetchRequest.INVALID_LOG_START_OFFSET,
                                        FETCH_BYTES,
                                        leaders.get(number).fence()));
            }
        }
        return wanted;
    }

    private static boolean take(@Nullable Tail tail, PartitionData answer) {
        if (tail == null || answer.errorCode() != Errors.NONE.code()) {
            return false;
        }
        tail.end = Math.min(tail.end, answer.highWatermark());
        for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
            if (batch.isTransactional() && !batch.isControlBatch()) {
                tail.shares.add(Share.of(batch));
            }
            tail.next = batch.nextOffset();
        }
        return true;
    }
}
