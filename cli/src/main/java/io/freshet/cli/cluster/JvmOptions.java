package io.freshet.cli.cluster;

import io.freshet.core.Heap;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The JVM options of nodes that share one machine. {@code journal/launcher.md} has the measurements behind them. */
final class JvmOptions {
    private static final long MIN_HEAP_MB = 128;
    /** A row of the largest size is copied about 25 times on its way through a node. This is idle otherwise. */
    private static final long REQUEST_ROOM_MB = 512;

    /** What a JVM takes outside its heap, for code, threads and buffers. */
    private static final long JVM_MB = 64;

    /** The cache of what is on disk is outside the heap too, and an eighth of it. */
    private static final double HEAP_WITH_CACHE = 1.125;

    /** Above this, references take twice the room. */
    private static final long MAX_HEAP_MB = 31_000;

    private static final long MIN_HEAP_FOR_CONCURRENT_MB = 200;
    private static final long MIN_HEAP_FOR_ZGC_MB = 1000;
    private static final double ALL_WORKERS_SHARE = 50;
    /** Most workers of a crowd use a fraction of this, but the few that gather a run's first fill need it. */
    private static final long CROWDED_HEAP_MB = 640;

    /** With more nodes than this, the controller has enough to do to repay the optimising compiler. */
    private static final int QUIET_CONTROLLER_NODES = 100;

    private static final List<String> SERIAL_COLLECTOR = List.of("-XX:+UseSerialGC", "-Xms48m", "-Xmn24m");
    private static final List<String> FIRST_COMPILER = List.of("-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=1");

    private static final int WORKERS_FOR_A_FAIR_SHARE = 12;

    /** A few nodes may all fill their heaps at once, where two dozen never do. */
    private static final double HEAPS_PART_OF_MEMORY = 0.8;

    private JvmOptions() {}

    /** The settings {@code java_options} and {@code java_options.ROLE} come last, so they override the rest. */
    static List<String> of(NodeSpec node, ClusterConfig config, Machine whole) {
        boolean crowded = isCrowded(node, config, whole);
        long heapMb = Math.max(heapMb(node, config, whole), crowded ? CROWDED_HEAP_MB : 0);
        Machine machine = config.runsInOneFolder()
                ? whole
                : whole.asRoomyAsFor(neighbours(node, config).size());
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + (heapMb + REQUEST_ROOM_MB) + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-ReduceAllocationMerges", // It miscompiles: see journal/gateway.md.
                "-XX:+PerfDisableSharedMem", // Writes to a mapped file stall the collector while the disk is busy.
                "-Dio.netty.jfr.enabled=false",
                "-Dio.netty.leakDetection.level=disabled",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        options.addAll(crowded ? SERIAL_COLLECTOR : collector(node.role(), heapMb, machine));
        options.addAll(crowded ? FIRST_COMPILER : compiler(node.role(), config, machine));
        if (crowded) {
            options.add("-XX:ActiveProcessorCount=1");
        }
        if (crowded || !whole.hasSpareCores()) {
            options.addAll(sharedClasses());
        }
        for (ClusterSetting<String> setting : List.of(
                ClusterSetting.JAVA_OPTIONS,
                ClusterSetting.javaOptionsOf(node.role().label()),
                ClusterSetting.javaOptionsOf(node.name()))) {
            Arrays.stream(config.get(setting).split("\\s+"))
                    .filter(option -> !option.isEmpty())
                    .forEach(options::add);
        }
        // A heap that the operator has sized is planned for whole.
        if (options.stream().filter(option -> option.startsWith("-Xmx")).count() == 1) {
            options.addFirst("-D" + Heap.PROPERTY + "=" + heapMb);
        }
        return options;
    }

    /** The planned heaps add up to the machine's memory, less what the nodes take beside them. Each heap grows only as far as its node needs. */
    static long heapMb(NodeSpec node, ClusterConfig config, Machine machine) {
        List<NodeSpec> neighbours = neighbours(node, config);
        // Where a machine has only some of the nodes, its few workers can't be given half of it.
        int workers = config.runsInOneFolder() ? config.names(Role.WORKER).size() : WORKERS_FOR_A_FAIR_SHARE;
        double memoryMb = config.runsInOneFolder()
                ? (machine.memoryMb() - JVM_MB * neighbours.size()) / HEAP_WITH_CACHE
                : machine.memoryMb() * HEAPS_PART_OF_MEMORY;
        double all = neighbours.stream()
                .mapToDouble(each -> share(each.role(), workers, config))
                .sum();
        return Math.clamp(
                (long) (memoryMb * Math.min(1, share(node.role(), workers, config) / all)), MIN_HEAP_MB, MAX_HEAP_MB);
    }

    /** Workers that outnumber their machine's cores get no threads that collect or optimise in the background. */
    static boolean isCrowded(NodeSpec node, ClusterConfig config, Machine machine) {
        return node.role() == Role.WORKER
                && config.nodes().stream()
                                .filter(each -> each.role() == Role.WORKER && each.distanceTo(node) == 0)
                                .count()
                        > machine.cores();
    }

    private static List<NodeSpec> neighbours(NodeSpec node, ClusterConfig config) {
        return config.nodes().stream()
                .filter(other -> other.machine().equals(node.machine()))
                .toList();
    }

    private static double share(Role role, int workers, ClusterConfig config) {
        return switch (role) {
            case SOURCE, REPLICA, STORE -> 3;
            case GATEWAY -> 5;
            case CAPTURE -> config.sources().isEmpty() ? 15 : 2;
            case WORKER -> ALL_WORKERS_SHARE / workers;
            case CONTROLLER, TOOL -> 1;
        };
    }

    /** The launcher's archive, if it made one. Moving it in memory would give each node a private copy. */
    private static List<String> sharedClasses() {
        String archive = System.getProperty("freshet.classes");
        return archive == null
                ? List.of()
                : List.of(
                        "-XX:SharedArchiveFile=" + archive,
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:ArchiveRelocationMode=0");
    }

    private static List<String> collector(Role role, long heapMb, Machine machine) {
        // The serial collector stops a node for up to a second once a few hundred megabytes are live.
        if (machine.cores() <= Machine.FEW_CORES || heapMb < MIN_HEAP_FOR_CONCURRENT_MB || role == Role.CONTROLLER) {
            return SERIAL_COLLECTOR;
        }
        // Commits and reads wait for these, and G1's pauses of 5 to 10 ms would be their p99.
        if (machine.hasSpareCores()
                && heapMb >= MIN_HEAP_FOR_ZGC_MB
                && (role == Role.GATEWAY || role == Role.STORE || role == Role.SOURCE)) {
            return List.of(
                    "-XX:+UseZGC",
                    "-Xms256m",
                    "-XX:ConcGCThreads=2",
                    "-XX:ZCollectionIntervalMinor=2",
                    "-XX:ZCollectionIntervalMajor=30",
                    "-XX:ZUncommitDelay=20");
        }
        return List.of(
                "-XX:+UseG1GC",
                "-Xms" + Math.min(256, heapMb / 4) + "m",
                "-XX:+ExplicitGCInvokesConcurrent",
                "-XX:MaxNewSize=" + Math.min(heapMb / 4, role == Role.WORKER ? 512 : 256) + "m",
                "-XX:G1HeapRegionSize=4m",
                "-XX:MaxGCPauseMillis=" + (role == Role.WORKER ? 30 : 10),
                "-XX:GCTimeRatio=4", // With these three, a heap stays near the size of its contents.
                "-XX:MinHeapFreeRatio=10",
                "-XX:MaxHeapFreeRatio=30",
                "-XX:-G1UseAdaptiveIHOP", // It would leave the garbage of a fill until the heap is nearly full.
                "-XX:ParallelGCThreads=4",
                "-XX:ConcGCThreads=1",
                "-XX:+UseTransparentHugePages");
    }

    /** Where cores are few, two dozen optimising compilers take them from the load for a minute or more. */
    private static List<String> compiler(Role role, ClusterConfig config, Machine machine) {
        if (machine.isSmall()
                || (role == Role.CONTROLLER
                        && config.runsInOneFolder()
                        && config.nodes().size() <= QUIET_CONTROLLER_NODES)) {
            return FIRST_COMPILER;
        }
        return machine.hasSpareCores()
                ? List.of("-XX:CICompilerCount=3")
                : List.of(
                        "-XX:CICompilerCount=2",
                        "-XX:FreqInlineSize=100",
                        "-XX:MaxInlineLevel=6",
                        "-XX:InlineSmallCode=1000");
    }
}
