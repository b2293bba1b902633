package io.freshet.mirror.benchmark;

import io.freshet.core.Frontier;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.forward.ForwardingMirror;
import io.freshet.runtime.Env;
import io.freshet.runtime.real.NettyEnv;
import io.freshet.store.StoreAdmin;
import io.freshet.store.ViewRef;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Times the path from a computed step to a subscriber, alone, on real store processes: 2.3 million rows, 300,000 changed
 * rows and 2,400 reads a second, and 12,000 subscribers. Arguments: an empty folder and the first of a few free ports.
 * Properties: {@code views}, {@code shards}, {@code reads}, {@code seconds} and {@code storeOptions}.
 */
public final class ServingBenchmark {
    private static final int VIEWS = Integer.getInteger("views", 600);
    private static final int SECONDS = Integer.getInteger("seconds", 30);
    private static final int RUNS = 6;
    private static final int SUBSCRIBERS = 12_000;
    private static final int READS_PER_SECOND = Integer.getInteger("reads", 2_400);
    private static final double UPDATES_PER_STEP = 150_000 / 40.0;
    private static final int[] BIG_VIEWS = {900_000, 400_000, 400_000, 100_000};

    private final long origin = System.nanoTime();
    private final StoreProcesses stores;
    private final Env env;
    private final List<SyntheticView> views = new ArrayList<>();
    private final List<SyntheticRun> runs = new ArrayList<>();
    private final List<TimedSubscriber> subscribers = new ArrayList<>();
    private final Recorder delays = new Recorder(3);
    /** Of the subscribers whose run is not the first, which the big step goes through. */
    private final Recorder otherDelays = new Recorder(3);

    private final Recorder reads = new Recorder(3);

    private ServingBenchmark(StoreProcesses stores) {
        this.stores = stores;
        this.env = NettyEnv.tool(stores.config, "benchmark", failure -> {
            System.err.println("The benchmark failed: " + failure);
            System.exit(1);
        });
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        Path folder = Files.createDirectories(Path.of(args[0]));
        try (StoreProcesses stores =
                new StoreProcesses(folder, Integer.parseInt(args[1]), Integer.getInteger("shards", 2))) {
            new ServingBenchmark(stores).run();
        }
    }

    private void run() throws InterruptedException {
        startRuns();
        List<Mirror> mirrors = List.of(startMirror(), startMirror());
        List<Env> loops = IntStream.range(0, 2).mapToObj(_ -> fork("client")).toList();
        for (int i = 0; i < SUBSCRIBERS; i++) {
            Recorder recorder = i % VIEWS % RUNS == 0 ? delays : otherDelays;
            subscribers.add(new TimedSubscriber(loops.get(i % 2), views.get(i % VIEWS), i / VIEWS, recorder));
        }
        connectAll("start, fill and first subscriptions", mirrors);
        measure("warm-up", mirrors, SECONDS / 2);
        measure("steady", mirrors, SECONDS);

        runs.getFirst().rewrite(views.getFirst());
        measure("one step rewrites " + BIG_VIEWS[0] + " rows", mirrors, 8);

        subscribers.forEach(TimedSubscriber::disconnect);
        Thread.sleep(2000);
        connectAll("all resume through one new mirror", List.of(startMirror()));
    }

    private void startRuns() {
        int small = VIEWS - BIG_VIEWS.length;
        for (int rows : BIG_VIEWS) {
            views.add(new SyntheticView(views.size(), rows, 2000, UPDATES_PER_STEP / 2 * rows / 1_800_000));
        }
        while (views.size() < VIEWS) {
            views.add(new SyntheticView(views.size(), 500_000 / small, 80, UPDATES_PER_STEP / 2 / small));
        }
        env.execute(() -> new StoreAdmin(env, seq -> seq.accept(SyntheticRun.seqAt(origin, env.nanoTime())))
                .declare(
                        1,
                        views.stream().map(view -> ViewRef.of(view.definition)).toList(),
                        List.of(),
                        List.of(),
                        0,
                        Map.of()));
        for (int number = 0; number < RUNS; number++) {
            int run = number;
            List<SyntheticView> own = IntStream.range(0, VIEWS)
                    .filter(view -> view % RUNS == run)
                    .mapToObj(views::get)
                    .toList();
            Env loop = fork("run");
            runs.add(CompletableFuture.supplyAsync(() -> new SyntheticRun(loop, run, own, origin), loop)
                    .join());
        }
    }

    private void connectAll(String title, List<Mirror> mirrors) throws InterruptedException {
        long start = System.nanoTime();
        CountDownLatch connected = new CountDownLatch(SUBSCRIBERS);
        for (int i = 0; i < SUBSCRIBERS; i++) {
            subscribers.get(i).connect(mirrors.get(i / VIEWS % mirrors.size()), connected);
        }
        connected.await();
        System.out.printf("%s: %.2f s%n", title, (System.nanoTime() - start) / 1e9);
    }

    private void measure(String title, List<Mirror> mirrors, int seconds) {
        List.of(delays, otherDelays, reads).forEach(Recorder::reset);
        Duration storeCpu = stores.cpuTime();
        long mirrorCpu = cpuNanos("mirror");
        long start = System.nanoTime();
        RandomGenerator random = RandomGenerator.getDefault();
        for (long i = 0; i < (long) seconds * READS_PER_SECOND; i++) {
            long due = start + i * 1_000_000_000L / READS_PER_SECOND;
            LockSupport.parkNanos(due - System.nanoTime());
            SyntheticView view = views.get(random.nextInt(VIEWS));
            var _ = mirrors.get((int) i % mirrors.size())
                    .read(view.definition, view.filter(random.nextInt(view.keys)), Frontier.EMPTY)
                    .thenRun(() -> reads.recordValue(Math.max(0, System.nanoTime() - due) / 1000));
        }
        System.out.printf(
                "%s: stores %.2f cores, mirror loops %.2f cores%n",
                title,
                stores.cpuTime().minus(storeCpu).toNanos() / 1e9 / seconds,
                (cpuNanos("mirror") - mirrorCpu) / 1e9 / seconds);
        print("first run's steps", delays.getIntervalHistogram());
        print("other runs' steps", otherDelays.getIntervalHistogram());
        print("reads", reads.getIntervalHistogram());
    }

    private static void print(String what, Histogram micros) {
        System.out.printf(
                "  %-18s %,10d   p50 %6.1f   p99 %6.1f   p99.9 %6.1f   worst %6.1f ms%n",
                what,
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    private static long cpuNanos(String threadName) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().contains(threadName))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    private Mirror startMirror() {
        return CompletableFuture.supplyAsync(() -> ForwardingMirror.start(env), env)
                .join();
    }

    private Env fork(String name) {
        return CompletableFuture.supplyAsync(() -> env.fork(name), env).join();
    }
}
