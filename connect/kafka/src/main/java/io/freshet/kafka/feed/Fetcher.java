package io.freshet.kafka.feed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one table's next committed records at hand, on a thread of its own. They leave only as far as a {@link Cut} allows, so a
 * partition that is ahead of the others waits here.
 */
final class Fetcher implements AutoCloseable {
    /** About what the client's objects take for each record. */
    private static final int RECORD_BYTES = 200;

    private static final int LEAST_FETCH_BYTES = 64 << 10;
    private static final int MOST_FETCH_BYTES = 2 << 20;

    /** A fetch that waits at the end of some partitions holds up those that are resumed meanwhile. */
    private static final int FETCH_WAIT_MILLIS = 50;

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration POLL_WHEN_FULL = Duration.ofMillis(2);

    /**
     * Records of one partition that came together.
     *
     * @param after where the partition goes on. It may be beyond the last record, behind markers and aborted ones.
     */
    record Run(int partition, List<ConsumerRecord<byte[], byte[]>> records, int bytesEach, Place.Offset after) {
        long bytes() {
            return (long) bytesEach * records.size();
        }

        /** Its first records, or all that it stands for if those are all before the limit. */
        Run upTo(long limit, long mostRecords) {
            int count = (int) Math.min(records.size(), mostRecords);
            if (count == records.size() && after.next() <= limit) {
                return this;
            }
            while (count > 0 && records.get(count - 1).offset() >= limit) {
                count--;
            }
            ConsumerRecord<byte[], byte[]> last = count == 0 ? null : records.get(count - 1);
            return new Run(
                    partition,
                    records.subList(0, count),
                    bytesEach,
                    last == null
                            ? Place.Offset.START
                            : new Place.Offset(
                                    last.offset() + 1, last.leaderEpoch().orElse(-1), 0));
        }
    }

    private final String topic;
    private final Place start;
    private final long mostBytes;
    private final Runnable onChange;
    private final KafkaConsumer<byte[], byte[]> consumer;

    // This object's lock guards these.
    private final List<ArrayDeque<Run>> queues = new ArrayList<>();
    private long[] fetched = {};
    private long[] wanted = {};
    private long bytes;
    private int turn;
    private volatile @Nullable RuntimeException failure;
    private volatile boolean closed;

    /** @param onChange runs on its thread, whenever it has more or has failed */
    Fetcher(Brokers brokers, String topic, Place start, long mostBytes, Runnable onChange) {
        Map<String, Object> settings = brokers.settings();
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, IsolationLevel.READ_COMMITTED.toString());
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, FETCH_WAIT_MILLIS);
        settings.put(
                ConsumerConfig.FETCH_MAX_BYTES_CONFIG,
                Math.clamp(mostBytes / 8, LEAST_FETCH_BYTES, 4 * MOST_FETCH_BYTES));
        settings.put(
                ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
                Math.clamp(mostBytes / 4 / start.partitions().size(), LEAST_FETCH_BYTES, MOST_FETCH_BYTES));
        // A fetch may be compressed a hundredfold, and is unpacked only as it is polled.
        settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, Math.clamp(mostBytes >> 13, 256, 8192));
        settings.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
        this.topic = topic;
        this.start = start;
        this.mostBytes = mostBytes;
        this.onChange = onChange;
        this.consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        growTo(start.partitions().size());
        Thread.ofPlatform().daemon().name("kafka-fetch-" + topic).start(this::run);
    }

    /** Says how far the next cut is, which may have more partitions. */
    synchronized void want(long[] ends) {
        growTo(ends.length);
        wanted = ends;
    }

    /** Whether all up to these offsets has come. */
    synchronized boolean hasFetched(long[] ends) {
        return IntStream.range(0, ends.length)
                .allMatch(partition -> ends[partition] <= (partition < fetched.length ? fetched[partition] : 0));
    }

    /** Whether anything before these offsets has come, and has yet to be taken. */
    synchronized boolean holdsAnyBefore(long[] ends) {
        for (int partition = 0; partition < Math.min(ends.length, queues.size()); partition++) {
            Run first = queues.get(partition).peek();
            if (first != null
                    && (first.records.isEmpty()
                            ? first.after.next() <= ends[partition]
                            : first.records.getFirst().offset() < ends[partition])) {
                return true;
            }
        }
        return false;
    }

    synchronized boolean isEmpty() {
        return queues.stream().allMatch(ArrayDeque::isEmpty);
    }

    /** Whether it would soon have to stop fetching. */
    synchronized boolean isFilling() {
        return bytes >= mostBytes / 4;
    }

    /** Why it fetches no more, or null. */
    @Nullable
    RuntimeException failure() {
        return failure;
    }

    /** Some of what it has before these offsets. It stays here until it is {@linkplain #remove removed}. */
    synchronized List<Run> peek(long[] ends, long roomBytes, long roomRecords) {
        List<Run> found = new ArrayList<>();
        long bytesLeft = roomBytes;
        long recordsLeft = roomRecords;
        int count = Math.min(ends.length, queues.size());
        for (int i = 0; i < count && bytesLeft > 0 && recordsLeft > 0; i++) {
            int partition = Math.floorMod(turn + i, count);
            for (Run run : queues.get(partition)) {
                Run part = run.upTo(ends[partition], Math.min(recordsLeft, Math.ceilDiv(bytesLeft, run.bytesEach)));
                if (part.after.next() > 0) {
                    found.add(part);
                }
                bytesLeft -= part.bytes();
                recordsLeft -= part.records.size();
                if (part.after.next() < run.after.next() || bytesLeft <= 0 || recordsLeft <= 0) {
                    break;
                }
            }
        }
        return found;
    }

    synchronized void remove(List<Run> taken) {
        for (Run part : taken) {
            Run run = queues.get(part.partition).remove();
            if (part.after.next() < run.after.next()) {
                queues.get(part.partition)
                        .addFirst(new Run(
                                run.partition,
                                run.records.subList(part.records.size(), run.records.size()),
                                run.bytesEach,
                                run.after));
            }
            bytes -= part.bytes();
            turn = part.partition + 1;
        }
    }

    @Override
    public void close() {
        closed = true;
        consumer.wakeup();
    }

    private synchronized void growTo(int partitions) {
        int known = fetched.length;
        fetched = partitions > known ? Arrays.copyOf(fetched, partitions) : fetched;
        for (int partition = known; partition < partitions; partition++) {
            queues.add(new ArrayDeque<>());
            fetched[partition] = start.of(partition).next();
        }
    }

    private void run() {
        try {
            List<TopicPartition> assigned = new ArrayList<>();
            while (!closed) {
                assign(assigned);
                List<TopicPartition> resting = resting(assigned);
                consumer.resume(consumer.paused());
                consumer.pause(resting);
                add(consumer.poll(resting.isEmpty() ? POLL : POLL_WHEN_FULL));
            }
        } catch (RuntimeException e) {
            failure = e;
            onChange.run();
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private void assign(List<TopicPartition> assigned) {
        int known = assigned.size();
        synchronized (this) {
            IntStream.range(known, fetched.length)
                    .forEach(partition -> assigned.add(new TopicPartition(topic, partition)));
        }
        if (assigned.size() > known) {
            consumer.assign(assigned);
        }
        for (TopicPartition partition : assigned.subList(known, assigned.size())) {
            Place.Offset offset = start.of(partition.partition());
            consumer.seek(
                    partition,
                    new OffsetAndMetadata(
                            offset.next(), Optional.of(offset.epoch()).filter(epoch -> epoch >= 0), ""));
        }
    }

    /** When it is full, only the partitions go on without which nothing could be taken. */
    private synchronized List<TopicPartition> resting(List<TopicPartition> assigned) {
        return bytes < mostBytes
                ? List.of()
                : assigned.stream()
                        .filter(partition -> !isAwaited(partition.partition()))
                        .toList();
    }

    private boolean isAwaited(int partition) {
        return queues.get(partition).isEmpty() && partition < wanted.length && fetched[partition] < wanted[partition];
    }

    private void add(ConsumerRecords<byte[], byte[]> polled) {
        polled.nextOffsets().forEach((partition, next) -> {
            List<ConsumerRecord<byte[], byte[]>> records = polled.records(partition);
            long size = 0;
            for (ConsumerRecord<byte[], byte[]> record : records) {
                size += Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
            }
            add(new Run(
                    partition.partition(),
                    records,
                    RECORD_BYTES + (int) (size / Math.max(1, records.size())),
                    new Place.Offset(next.offset(), next.leaderEpoch().orElse(-1), 0)));
        });
        if (!polled.nextOffsets().isEmpty()) {
            onChange.run();
        }
    }

    private synchronized void add(Run run) {
        if (run.after.next() > fetched[run.partition]) {
            queues.get(run.partition).add(run);
            fetched[run.partition] = run.after.next();
            bytes += run.bytes();
        }
    }
}
