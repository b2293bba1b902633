package io.freshet.bench.boards;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.wire.Endpoint;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * A process with some of the connections, since one may not open enough files for all. It reads its {@link Orders} and then a {@link Timing},
 * each as a line of JSON, and answers the first once all are current, and the second with its {@link Findings}.
 */
public final class Screens {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    /**
     * What to connect. Times are those of {@link System#nanoTime}, which the processes of one machine share.
     *
     * @param base the source's position before the first commit
     * @param startNanos when commit 0 would have been due
     */
    record Orders(Yard yard, List<Endpoint> gateways, int from, int to, long base, long startNanos) {}

    /** Which commits are timed. The last of them is the last of all. */
    record Timing(int first, int last) {}

    /** The histograms are encoded. */
    record Findings(
            String freshnessMicros,
            String lagMillis,
            long events,
            long changing,
            long bytes,
            long checked,
            long wrong) {}

    private record Sample(int commit, int desk, long digest) {}

    private final Orders orders;
    private final Recorder freshness = new Recorder(2);
    private final Recorder lag = new Recorder(2);
    private final LongAdder changing = new LongAdder();
    private final LongAdder bytes = new LongAdder();
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private volatile Timing timing = new Timing(Integer.MAX_VALUE, Integer.MAX_VALUE);
    private volatile @Nullable Exception failure;

    private Screens(Orders orders) {
        this.orders = orders;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        new Screens(Screen.JSON.readValue(input.readLine(), Orders.class)).run(input);
    }

    static long dueNanos(long startNanos, int commit) {
        return startNanos + commit * Clock.SECOND / Yard.COMMITS_A_SECOND;
    }

    private void run(BufferedReader input) throws IOException, InterruptedException {
        List<Screen> all = new ArrayList<>();
        for (int number = orders.from; number < orders.to; number++) {
            all.add(new Screen(this, orders.gateways.get(number % orders.gateways.size()), desksOf(number)));
            Thread.startVirtualThread(all.getLast());
        }
        await(all, 0);
        int head = all.stream().mapToInt(Screen::reached).max().orElseThrow();
        await(all, head);
        System.out.println("current");
        timing = Screen.JSON.readValue(input.readLine(), Timing.class);
        await(all, timing.last);
        Histogram lags = lag.getIntervalHistogram();
        System.out.println(Screen.JSON.writeValueAsString(new Findings(
                encode(freshness.getIntervalHistogram()),
                encode(lags),
                lags.getTotalCount(),
                changing.sum(),
                bytes.sum(),
                samples.size(),
                countWrong())));
    }

    /** Each filter has as many watchers as any other, and hardly two connections have the same five. */
    private int[] desksOf(int screen) {
        int desks = orders.yard.desks();
        int lap = screen / desks;
        return IntStream.range(0, Screen.QUERIES)
                .map(query -> (screen + query * (997 + 13 * lap)) % desks)
                .toArray();
    }

    private void await(List<Screen> all, int commit) throws IOException, InterruptedException {
        long deadline = System.nanoTime()
                + Math.max(0, dueNanos(orders.startNanos, commit) - System.nanoTime())
                + PATIENCE.toNanos();
        while (all.stream().anyMatch(screen -> screen.reached() < commit)) {
            if (failure != null || System.nanoTime() > deadline) {
                throw new IOException(
                        all.stream().filter(screen -> screen.reached() < commit).count() + " connections lack commit "
                                + commit,
                        failure);
            }
            Thread.sleep(50);
        }
    }

    Yard yard() {
        return orders.yard;
    }

    int commitAt(String frontier) {
        return (int)
                (Long.parseLong(frontier.substring(frontier.lastIndexOf("yard:") + "yard:".length())) - orders.base);
    }

    boolean isLast(int commit) {
        return commit == timing.last;
    }

    void onEvent(long nowNanos, int length, long lagMillis, boolean hasChanges) {
        Timing timed = timing;
        if (nowNanos >= dueNanos(orders.startNanos, timed.first)
                && nowNanos < dueNanos(orders.startNanos, timed.last)) {
            lag.recordValue(Math.max(0, lagMillis));
            bytes.add(length);
            changing.add(hasChanges ? 1 : 0);
        }
    }

    void onChange(int commit, long nowNanos) {
        if (commit >= timing.first) {
            freshness.recordValue((nowNanos - dueNanos(orders.startNanos, commit)) / 1000);
        }
    }

    void keep(int commit, int desk, long digest) {
        samples.add(new Sample(commit, desk, digest));
    }

    void onFailure(Exception e) {
        failure = e;
    }

    private long countWrong() {
        int[] commits = new int[orders.yard.rows()];
        Map<Integer, Long> answers = new HashMap<>();
        int applied = 0;
        long wrong = 0;
        for (Sample sample :
                samples.stream().sorted(Comparator.comparingInt(Sample::commit)).toList()) {
            while (applied < sample.commit) {
                int commit = ++applied;
                orders.yard.changedBy(commit).forEach(id -> commits[id] = commit);
                answers.clear();
            }
            wrong += answers.computeIfAbsent(sample.desk, desk -> orders.yard.answerOf(desk, commits)) == sample.digest
                    ? 0
                    : 1;
        }
        return wrong;
    }

    private static String encode(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return Base64.getEncoder()
                .encodeToString(Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer)));
    }

    static Histogram decode(String text) {
        return Histogram.decodeFromByteBuffer(
                ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
    }
}
