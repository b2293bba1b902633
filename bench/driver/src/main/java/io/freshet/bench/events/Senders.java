package io.freshet.bench.events;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.measure.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Sends each event at its time, whatever becomes of the earlier ones, and notes when the broker acknowledges a sample of them. */
final class Senders {
    /** One offset in so many is timed. */
    static final int SAMPLING = 64;

    private static final int THREADS = 4;

    private final Pings pings;
    private final long eachFleet;
    private final long startNanos;
    private final AtomicLongArray acknowledged;
    private final CompletableFuture<Void> done;
    private volatile @Nullable Exception failure;

    Senders(Map<String, Object> settings, String topic, Pings pings, long eachFleet) {
        this.pings = pings;
        this.eachFleet = eachFleet;
        this.startNanos = Clock.now() + 1000 * (pings.startMicros() - 1000 * System.currentTimeMillis());
        this.acknowledged = new AtomicLongArray(Math.toIntExact(Math.ceilDiv(eachFleet, SAMPLING) * Pings.FLEETS));
        this.done = CompletableFuture.allOf(IntStream.range(0, THREADS)
                .mapToObj(thread -> CompletableFuture.runAsync(
                        () -> send(settings, topic, thread),
                        Thread.ofPlatform().daemon().name("sender")::start))
                .toArray(CompletableFuture[]::new));
    }

    /** When an event was due, on the {@link Clock}. */
    long dueNanos(int fleet, long offset) {
        return startNanos + 1000 * (pings.micros(fleet, offset) - pings.startMicros());
    }

    /** When a sampled one was acknowledged, or 0 if it has not been. */
    long acknowledgedNanos(int fleet, long offset) {
        return acknowledged.get(slotOf(fleet, offset));
    }

    void awaitAll() {
        done.join();
        if (failure != null) {
            throw new BenchException("the broker refused an event: " + failure);
        }
    }

    private static int slotOf(int fleet, long offset) {
        return (int) (offset / SAMPLING) * Pings.FLEETS + fleet;
    }

    private void send(Map<String, Object> common, String topic, int thread) {
        Map<String, Object> settings = new HashMap<>(common);
        settings.putAll(Map.of(
                "acks",
                "all",
                "linger.ms",
                5,
                "batch.size",
                128 << 10,
                "buffer.memory",
                128 << 20,
                "send.buffer.bytes",
                -1));
        try (KafkaProducer<byte[], byte[]> producer =
                new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            long second = 0;
            byte[] blank = {};
            for (long offset = 0; offset < eachFleet; offset++) {
                for (int fleet = thread; fleet < Pings.FLEETS; fleet += THREADS) {
                    while (dueNanos(fleet, offset) - Clock.now() > 0) {
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
                    }
                    long micros = pings.micros(fleet, offset);
                    if (micros / 1_000_000 != second) {
                        second = micros / 1_000_000;
                        blank = Pings.blank(second);
                    }
                    int slot = slotOf(fleet, offset);
                    var _ = producer.send(
                            new ProducerRecord<>(
                                    topic, fleet, micros / 1000, (byte[]) null, pings.json(fleet, offset, blank)),
                            offset % SAMPLING != 0 ? null : (_, refusal) -> onAnswer(slot, refusal));
                }
            }
        }
    }

    private void onAnswer(int slot, @Nullable Exception refusal) {
        acknowledged.set(slot, Clock.now());
        if (refusal != null) {
            failure = refusal;
        }
    }
}
