package io.freshet.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.freshet.consensus.client.LeaderClient;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.real.NettyEnv;
import io.freshet.runtime.real.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Drives three member processes open loop with 200-byte commands, then kills and pauses their leaders.
 *
 * <p>Arguments: an empty folder, the first of three free ports, commands a second, and any {@code setting=value}.
 */
final class GroupBenchmark {
    private static final int SECONDS_MEASURED = 10;
    private static final int FAULTS = 5;

    private final Path folder;
    private final Env env;
    private final LeaderClient<ListNode.Request, ListNode.Size> client;
    private final Map<String, Process> members = new LinkedHashMap<>();
    private final Recorder commitMicros = new Recorder(3);
    private final Recorder gapMicros = new Recorder(3);
    private long sent;
    private long lastCommitNanos = System.nanoTime();

    private GroupBenchmark(Path folder, ClusterConfig config) {
        this.folder = folder;
        this.env = NettyEnv.tool(config, "benchmark", Throwable::printStackTrace);
        List<String> names = config.groupOf(config.nodes().getFirst());
        this.client = CompletableFuture.supplyAsync(() -> new LeaderClient<>(env, names, ListNode.PROTOCOL), env)
                .join();
    }

    public static void main(String[] args) throws Exception {
        Path folder = Files.createDirectories(Path.of(args[0]));
        Path file = folder.resolve(ClusterConfig.FILE_NAME);
        if (args.length == 2) {
            ListNode.Observer nobody = new ListNode.Observer() {};
            NodeProcess.start(
                            ClusterConfig.load(file),
                            args[1],
                            folder.resolve(args[1]),
                            env -> new ListNode(env, nobody))
                    .awaitClose();
            return;
        }
        ClusterConfig config = ClusterConfig.of(IntStream.range(0, 3)
                .mapToObj(i -> NodeSpec.controller(i + 1, "127.0.0.1", Integer.parseInt(args[1]) + i))
                .toList());
        for (String setting : List.of(args).subList(3, args.length)) {
            config = config.withSetting(setting.replaceAll("=.*", ""), setting.replaceAll(".*=", ""));
        }
        config.save(file);
        GroupBenchmark benchmark = new GroupBenchmark(folder, config);
        try {
            benchmark.run(Integer.parseInt(args[2]));
        } finally {
            benchmark.members.values().forEach(Process::destroyForcibly);
        }
    }

    private void run(int rate) throws IOException, InterruptedException {
        for (NodeSpec node : env.config().nodes()) {
            start(node.name());
        }
        leader();
        Timer load = CompletableFuture.supplyAsync(() -> drive(rate), env).join();
        SECONDS.sleep(SECONDS_MEASURED);
        measure("loaded");
        if (Boolean.getBoolean("faults")) {
            System.out.println("longest gap between commits after SIGKILL, ms: " + outages("KILL"));
            System.out.println("longest gap between commits after SIGSTOP, ms: " + outages("STOP"));
            env.execute(load::cancel);
            SECONDS.sleep(SECONDS_MEASURED);
            measure("idle");
        }
    }

    private Timer drive(int rate) {
        long start = System.nanoTime();
        return env.every(Duration.ofNanos(200_000), () -> {
            for (long due; (due = start + sent * 1_000_000_000 / rate) <= System.nanoTime(); ) {
                send(due);
            }
        });
    }

    private void send(long dueNanos) {
        client.call(new ListNode.Add(sent++, 192), Duration.ofSeconds(5), outcome -> {
            if (outcome instanceof Outcome.Done) {
                long now = System.nanoTime();
                commitMicros.recordValue((now - dueNanos) / 1000);
                gapMicros.recordValue((now - lastCommitNanos) / 1000);
                lastCommitNanos = now;
            }
        });
    }

    private void measure(String label) throws InterruptedException {
        commitMicros.reset();
        long cpuBefore = cpuMillis();
        SECONDS.sleep(SECONDS_MEASURED);
        Histogram commits = commitMicros.getIntervalHistogram();
        System.out.printf(
                "%s: %d commits/s, p50 %.1f ms, p99 %.1f ms, worst %.1f ms, %.2f cores%n",
                label,
                commits.getTotalCount() / SECONDS_MEASURED,
                commits.getValueAtPercentile(50) / 1e3,
                commits.getValueAtPercentile(99) / 1e3,
                commits.getMaxValue() / 1e3,
                (cpuMillis() - cpuBefore) / 1e3 / SECONDS_MEASURED);
    }

    private List<Long> outages(String signal) throws IOException, InterruptedException {
        List<Long> outages = new ArrayList<>();
        for (int i = 0; i < FAULTS; i++) {
            String leader = leader();
            gapMicros.reset();
            signal(signal, leader);
            SECONDS.sleep(2);
            outages.add(gapMicros.getIntervalHistogram().getMaxValue() / 1000);
            if (members.get(leader).isAlive()) {
                signal("CONT", leader);
            } else {
                start(leader);
            }
            SECONDS.sleep(5);
        }
        return outages;
    }

    private String leader() throws InterruptedException {
        String leader;
        while ((leader = CompletableFuture.supplyAsync(client::leader, env).join()) == null) {
            MILLISECONDS.sleep(50);
        }
        return leader;
    }

    private long cpuMillis() {
        return members.values().stream()
                .mapToLong(
                        member -> member.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
    }

    private void start(String name) throws IOException {
        ProcessBuilder member = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:ActiveProcessorCount=2",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                GroupBenchmark.class.getName(),
                folder.toString(),
                name);
        members.put(name, member.inheritIO().start());
    }

    private void signal(String signal, String name) throws IOException, InterruptedException {
        new ProcessBuilder(
                        "sh", "-c", "kill -" + signal + " " + members.get(name).pid())
                .start()
                .waitFor();
    }
}
