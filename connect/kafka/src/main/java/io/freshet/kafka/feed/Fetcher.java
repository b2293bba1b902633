package io.freshet.kafka.feed;

import io.freshet.connect.api.Stall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/** Fills one table's {@link Arrivals}, on a thread of its own. It takes records only by the connection and epoch of a {@link Proof}. */
final class Fetcher implements AutoCloseable {
    private static final int LEAST_FETCH_BYTES = 64 << 10;
    private static final int MOST_FETCH_BYTES = 2 << 20;

    /** A fetch that waits at the end of some partitions holds up those that are resumed meanwhile. */
    private static final int FETCH_WAIT_MILLIS = 50;

    private static final int POLL_MILLIS = 20;
    private static final int POLL_WHEN_FULL_MILLIS = 2;
    private static final long RETRY_NANOS = Duration.ofMillis(20).toNanos();

    private final class Partition {
        final TopicIdPartition name;
        Mark at;
        Proof.Verdict verdict = new Proof.Unknown();
        boolean isAsked;

        @Nullable
        Unpacker unpacker;

        Partition(int number) {
            this.name = new TopicIdPartition(Uuid.fromString(topic.id()), number, topic.name());
            this.at = start.of(number).mark();
        }

        void judge(Proof.Verdict latest) {
            verdict = latest;
            arrivals.judge(name.partition(), latest);
        }

        boolean isIdle() {
            return !isAsked && unpacker == null;
        }
    }

    private record Fetch(Wire.Call call, List<Partition> partitions) {}

    final Arrivals arrivals;

    private final Brokers brokers;
    private final Brokers.Topic topic;
    private final Place start;
    private final Survivors survivors;
    private final long mostBytes;
    private final Runnable onChange;
    private final List<Partition> partitions = new ArrayList<>();
    private final Map<Node, Fetch> fetches = new HashMap<>();
    private final BufferSupplier buffers = BufferSupplier.create();
    private @Nullable Thread thread;
    private int turn;
    private long proveAtNanos = System.nanoTime();
    private volatile List<Leader> leaders = List.of();
    private volatile @Nullable Long firstAskedNanos;
    private volatile @Nullable Stall failure;

    /** @param onChange runs on its thread, whenever it has more or has failed */
    Fetcher(Brokers brokers, Brokers.Topic topic, Place start, Survivors survivors, long mostBytes, Runnable onChange) {
        this.brokers = brokers;
        this.topic = topic;
        this.start = start;
        this.survivors = survivors;
        this.mostBytes = mostBytes;
        this.onChange = onChange;
        this.arrivals = new Arrivals(topic.name(), start, mostBytes);
    }

    /** Gives it the leaders of the latest cut. It starts with the first. */
    void follow(List<Leader> latest) {
        leaders = latest;
        if (thread == null && !latest.isEmpty()) {
            thread = Thread.ofPlatform()
                    .daemon()
                    .name("kafka-fetch-" + topic.name())
                    .start(this::run);
        }
    }

    /** When it first asked for records, or null if it has yet to. */
    @Nullable
    Long firstAskedNanos() {
        return firstAskedNanos;
    }

    /** Throws why it fetches no more. */
    void check() throws Stall {
        Stall stall = failure;
        if (stall != null) {
            throw stall;
        }
    }

    @Override
    public void close() {
        if (thread != null) {
            thread.interrupt();
        }
    }

    private void run() {
        try (Wire wire = new Wire(brokers);
                survivors) {
            while (true) {
                List<Leader> latest = leaders;
                prove(wire, latest);
                receive();
                boolean hasUnpacked = unpack();
                boolean isFull = !ask(wire);
                wire.poll(hasUnpacked ? 0 : isFull ? POLL_WHEN_FULL_MILLIS : POLL_MILLIS);
            }
        } catch (Stall | RuntimeException e) {
            failure = e instanceof Stall stall ? stall : brokers.stallFor(e);
            onChange.run();
        } finally {
            partitions.forEach(Fetcher::dropUnpacker);
            buffers.close();
        }
    }

    private void prove(Wire wire, List<Leader> latest) throws Stall {
        Map<Node, List<Proof.Claim>> claims = new HashMap<>();
        for (int number = 0; number < latest.size(); number++) {
            if (number == partitions.size()) {
                partitions.add(new Partition(number));
            }
            Partition partition = partitions.get(number);
            Leader leader = latest.get(number);
            if (partition.verdict instanceof Proof.Proved proved
                    && !proved.leader().equals(leader)) {
                doubt(partition);
            }
            if (partition.verdict instanceof Proof.Unknown
                    && !partition.isAsked
                    && System.nanoTime() - proveAtNanos >= 0) {
                dropUnpacker(partition);
                claims.computeIfAbsent(leader.node(), _ -> new ArrayList<>())
                        .add(new Proof.Claim(
                                partition.name, partition.at, leader, verdict -> take(partition, verdict)));
            }
        }
        for (Map.Entry<Node, List<Proof.Claim>> each : claims.entrySet()) {
            new Proof(wire, each.getKey(), survivors).judge(each.getValue());
            proveAtNanos = System.nanoTime() + RETRY_NANOS;
        }
    }

    private void take(Partition partition, Proof.Verdict verdict) {
        if (verdict instanceof Proof.Proved proved && !proved.at().equals(partition.at)) {
            add(partition, new Run(partition.name.partition(), List.of(), 1, proved.at(), null));
        }
        partition.judge(verdict);
        onChange.run();
    }

    /** Gives false if some partition has to wait for room. */
    private boolean ask(Wire wire) {
        Map<Node, List<Partition>> wanting = new HashMap<>();
        boolean hasRoom = true;
        for (Partition partition : partitions) {
            if (!arrivals.hasRoomFor(partition.name.partition())) {
                hasRoom = false;
            } else if (partition.isIdle()
                    && partition.verdict instanceof Proof.Proved proved
                    && !fetches.containsKey(proved.leader().node())) {
                wanting.computeIfAbsent(proved.leader().node(), _ -> new ArrayList<>())
                        .add(partition);
            }
        }
        wanting.forEach((node, asking) -> {
            // A broker fills its answer in this order.
            Collections.rotate(asking, turn++);
            fetches.put(node, new Fetch(wire.send(node, requestFor(asking)), asking));
            asking.forEach(partition -> partition.isAsked = true);
            firstAskedNanos = Objects.requireNonNullElseGet(firstAskedNanos, System::nanoTime);
        });
        return hasRoom;
    }

    private FetchRequest.Builder requestFor(List<Partition> asking) {
        int bytesEach = Math.clamp(mostBytes / 4 / partitions.size(), LEAST_FETCH_BYTES, MOST_FETCH_BYTES);
        Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
        for (Partition partition : asking) {
            wanted.put(
                    partition.name.topicPartition(),
                    new FetchRequest.PartitionData(
                            partition.name.topicId(),
                            partition.at.next(),
                            FetchRequest.INVALID_LOG_START_OFFSET,
                            bytesEach,
                            ((Proof.Proved) partition.verdict).leader().fence()));
        }
        return FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), FETCH_WAIT_MILLIS, 1, wanted)
                .isolationLevel(IsolationLevel.READ_COMMITTED)
                .setMaxBytes(Math.clamp(mostBytes / 8, LEAST_FETCH_BYTES, 4 * MOST_FETCH_BYTES));
    }

    private void receive() throws Stall {
        for (Fetch fetch : List.copyOf(fetches.values())) {
            if (!fetch.call.isOver()) {
                continue;
            }
            fetches.remove(fetch.call.node);
            fetch.partitions.forEach(partition -> partition.isAsked = false);
            List<PartitionData> answers = Line.partitionsIn(fetch.call.answer());
            for (PartitionData answer : answers) {
                receive(fetch, partitions.get(answer.partitionIndex()), answer);
            }
            // A broker answers for no partition while a quota holds the client back.
            if (!(fetch.call.answer() instanceof FetchResponse whole && whole.error() == Errors.NONE)) {
                fetch.partitions.forEach(Fetcher::doubt);
            }
        }
    }

    private void receive(Fetch fetch, Partition partition, PartitionData answer) throws Stall {
        if (!(partition.verdict instanceof Proof.Proved proved
                && proved.leader().node().equals(fetch.call.node)
                && proved.connection() == fetch.call.connection())) {
            doubt(partition);
        } else if (answer.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
            throw Stall.waiting("topic " + topic.name() + " lacks an offset that was asked for");
        } else if (!Wire.isFine(answer.errorCode())) {
            doubt(partition);
        } else if (FetchResponse.recordsSize(answer) > 0) {
            partition.unpacker = new Unpacker(partition.name.topicPartition(), partition.at, answer, buffers);
        }
    }

    /** Gives whether it has. */
    private boolean unpack() {
        boolean hasAdded = false;
        for (Partition partition : partitions) {
            while (partition.unpacker != null && arrivals.hasRoomFor(partition.name.partition())) {
                Run run = partition.unpacker.next();
                if (run == null) {
                    dropUnpacker(partition);
                } else {
                    add(partition, run);
                    hasAdded = true;
                }
            }
        }
        if (hasAdded) {
            onChange.run();
        }
        return hasAdded;
    }

    private void add(Partition partition, Run run) {
        partition.at = run.after();
        arrivals.add(run);
    }

    private static void doubt(Partition partition) {
        if (partition.verdict instanceof Proof.Proved) {
            partition.judge(new Proof.Unknown());
        }
    }

    private static void dropUnpacker(Partition partition) {
        if (partition.unpacker != null) {
            partition.unpacker.close();
            partition.unpacker = null;
        }
    }
}
