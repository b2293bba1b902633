package io.freshet.kafka.feed;

import io.freshet.connect.api.Stall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes the {@link Cut}s, on a thread of its own: for the probes, and now and then without one, so that no table waits for the controller. */
final class Readings implements AutoCloseable {
    private static final long QUIET_NANOS = Duration.ofMillis(250).toNanos();
    private static final long SURVEY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LONG_TRANSACTION_NANOS = Duration.ofSeconds(2).toNanos();

    /** The offset at which a partition has been held since some time. */
    private record Held(long offset, long sinceNanos) {}

    private final Brokers brokers;
    private final Runnable onChange;
    private final Deque<Cut> pending = new ConcurrentLinkedDeque<>();
    private final Map<String, Held> held = new TreeMap<>();
    private final Thread thread;

    // This object's lock guards these.
    private final List<Probe> asking = new ArrayList<>();
    private List<Brokers.Topic> topics = List.of();
    private boolean isUrgent;

    private volatile Cut latest = Cut.NONE;
    private volatile @Nullable String heldBack;
    private volatile @Nullable Stall failure;
    private volatile boolean closed;
    private List<Brokers.Topic> lastTopics = List.of();
    private long surveyedAtNanos = System.nanoTime();
    private int surveys;

    /** @param onChange runs on its thread, after each cut and when it fails */
    Readings(Brokers brokers, List<Brokers.Topic> topics, Runnable onChange) {
        this.brokers = brokers;
        this.onChange = onChange;
        follow(topics);
        this.thread = Thread.ofPlatform().daemon().name("kafka-readings").start(this::run);
    }

    synchronized void follow(List<Brokers.Topic> others) {
        topics = others;
        hurry();
    }

    synchronized void ask(Probe probe) {
        asking.add(probe);
        notifyAll();
    }

    synchronized void hurry() {
        isUrgent = true;
        notifyAll();
    }

    /** The cuts that the stream has yet to reach, oldest first. Only its thread takes any away. */
    Deque<Cut> pending() {
        return pending;
    }

    Cut latest() {
        return latest;
    }

    /** Names an open transaction that has long kept its partition's later records from being read. */
    @Nullable
    String heldBack() {
        return heldBack;
    }

    @Nullable
    Stall failure() {
        return failure;
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    private void run() {
        try (Leaders leaders = new Leaders(brokers)) {
            while (!closed) {
                List<Probe> probes;
                List<Brokers.Topic> wanted;
                synchronized (this) {
                    long deadline = System.nanoTime() + QUIET_NANOS;
                    while (asking.isEmpty() && !isUrgent && deadline - System.nanoTime() > 0) {
                        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
                    }
                    probes = List.copyOf(asking);
                    wanted = topics;
                    asking.clear();
                    isUrgent = false;
                }
                read(leaders, wanted, probes);
            }
        } catch (Stall | InterruptedException | RuntimeException e) {
            failure = e instanceof Stall stall ? stall : brokers.stallFor(e);
            onChange.run();
        }
    }

    private void read(Leaders leaders, List<Brokers.Topic> wanted, List<Probe> probes) throws Stall {
        long nanos = System.nanoTime();
        Leaders.Ends ends = leaders.read(wanted);
        Cut cut = new Cut(ends.offsets(), ends.leaders(), nanos, probes);
        for (Brokers.Topic topic : wanted) {
            long[] before = earlier(topic);
            long[] now = cut.endsOf(topic.name());
            if (now.length < before.length) {
                throw Stall.movingOn("topic " + topic.name() + " has fewer partitions than it had");
            }
            // The stream may be past the earlier cut. If a log has really shrunk, its fetcher finds that.
            IntStream.range(0, before.length)
                    .forEach(partition -> now[partition] = Math.max(now[partition], before[partition]));
        }
        latest = cut;
        lastTopics = wanted;
        pending.add(cut);
        onChange.run();
        probes.forEach(probe -> probe.onTaken(true));
        if (nanos - surveyedAtNanos >= SURVEY_NANOS && !wanted.isEmpty()) {
            surveyedAtNanos = nanos;
            survey(cut, wanted.get(surveys++ % wanted.size()));
        }
    }

    private long[] earlier(Brokers.Topic topic) {
        return lastTopics.stream().anyMatch(last -> last.id().equals(topic.id()))
                ? latest.endsOf(topic.name())
                : new long[0];
    }

    private void survey(Cut cut, Brokers.Topic topic) throws Stall {
        Map<String, Integer> sizes = new HashMap<>();
        cut.ends().forEach((name, ends) -> sizes.put(name, ends.length));
        Brokers.Pending<Map<String, long[]>> replicated = brokers.replicatedEnds(sizes);
        if (!brokers.cleaningOf(topic.name()).equals(topic.cleaning())) {
            throw Stall.movingOn("topic " + topic.name() + " is cleaned in another way");
        }
        Map<String, Held> before = Map.copyOf(held);
        held.clear();
        replicated.await().forEach((name, ends) -> {
            for (int partition = 0; partition < ends.length; partition++) {
                long stable = cut.endsOf(name)[partition];
                if (stable < ends[partition]) {
                    String place = "partition " + partition + " of topic " + name;
                    Held last = before.get(place);
                    held.put(place, last != null && last.offset == stable ? last : new Held(stable, cut.nanos()));
                }
            }
        });
        heldBack = held.entrySet().stream()
                .filter(each -> cut.nanos() - each.getValue().sinceNanos >= LONG_TRANSACTION_NANOS)
                .map(each ->
                        "an open transaction holds back " + each.getKey() + " from offset " + each.getValue().offset)
                .findFirst()
                .orElse(null);
    }
}
