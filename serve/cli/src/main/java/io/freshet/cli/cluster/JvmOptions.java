package io.freshet.cli.cluster;

import io.freshet.core.Heap;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.io.File;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The JVM options of nodes that share one machine. {@code journal/launcher.md} has the measurements behind them. */
final class JvmOptions {
    private static final long SMALL_HEAP_MB = 256;
    private static final long BIG_WORKER_MB = 4096;

    /** With more nodes than this, the controller has enough to do to repay the optimising compiler and a concurrent collector. */
    private static final int QUIET_CONTROLLER_NODES = 100;

    /** Until the code of a fill or a copy is optimised, its threads all contend for the counters of its profile. */
    private static final int BULK_COMPILERS = 6;

    private static final List<String> SERIAL_COLLECTOR = List.of("-XX:+UseSerialGC", "-Xms48m", "-Xmn24m");
    private static final List<String> QUIET_COLLECTOR = List.of("-XX:+UseSerialGC", "-Xms32m", "-Xmn8m");
    private static final List<String> FIRST_COMPILER = List.of("-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=1");

    private JvmOptions() {}

    /** The settings {@code java_options} and {@code java_options.ROLE} come last, so they override the rest. */
    static List<String> of(NodeSpec node, ClusterConfig config, Machine whole) {
        long heapMb = MemoryPlan.heapMb(node, config, whole);
        Machine machine = config.runsInOneFolder()
                ? whole
                : whole.asRoomyAsFor(MemoryPlan.atWork(node, config).size());
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + (heapMb + Heap.REQUEST_ROOM_MB) + "m",
                "-Xss8m", // Planning recurses, and frames are biggest before the compilers have finished.
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+UnlockDiagnosticVMOptions",
                // It would save some allocations; how many was not measured. It miscompiles: 6 of 6 processes found a
                // null in a
                // local with it, and 0 of 6 without. Turn it on only with a JDK that passes that trial
                // (journal/gateway.md).
                "-XX:-ReduceAllocationMerges",
                "-XX:+PerfDisableSharedMem", // Writes to a mapped file stall the collector while the disk is busy.
                "-XX:-SegmentedCodeCache", // Each segment would end in a huge page that is mostly empty.
                "-XX:TrimNativeHeapInterval=5000", // The compilers and RocksDB free much that malloc would keep.
                // These two would record Netty's buffers and report those that leak. They are off to spare each
                // allocation that
                // work, which was not measured and has no journal entry. Turn them on in java_options to hunt a leak.
                "-Dio.netty.jfr.enabled=false",
                "-Dio.netty.leakDetection.level=disabled",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        options.addAll(
                isQuietController(node.role(), config)
                        ? QUIET_COLLECTOR
                        : collector(node.role(), heapMb, machine, whole.cores()));
        options.addAll(compiler(node.role(), config, machine));
        long ownCores = node.role() == Role.WORKER ? config.get(ClusterSetting.WORKER_CORES) : 0;
        if (ownCores > 0) {
            options.add("-XX:ActiveProcessorCount=" + ownCores);
        }
        if (node.role() == Role.WORKER) {
            options.addAll(forWorker(whole.cores()
                    / MemoryPlan.atWork(node, config).stream()
                            .filter(each -> each.role() == Role.WORKER)
                            .count()));
        }
        options.addAll(sharedClasses());
        List<String> theirs = new ArrayList<>();
        for (ClusterSetting<String> setting : List.of(
                ClusterSetting.JAVA_OPTIONS,
                ClusterSetting.javaOptionsOf(node.role().label()),
                ClusterSetting.javaOptionsOf(node.name()))) {
            Arrays.stream(config.get(setting).split("\\s+"))
                    .filter(option -> !option.isEmpty())
                    .forEach(theirs::add);
        }
        // A heap that the operator has sized is planned for whole, and may be smaller than ours would start.
        if (theirs.stream().anyMatch(option -> option.startsWith("-Xmx"))) {
            options.removeIf(option -> option.startsWith("-XX:NewSize="));
            options.replaceAll(option -> option.startsWith("-Xms") ? "-Xms48m" : option);
        } else {
            options.addFirst("-D" + Heap.PROPERTY + "=" + heapMb);
        }
        options.addAll(theirs);
        return options;
    }

    /** A worker may stand by for good, or fill a run on every core and then stand by again. */
    private static List<String> forWorker(long coresEach) {
        return List.of(
                "-XX:ParallelGCThreads=" + Math.clamp(coresEach, 4, 16),
                "-XX:MaxTenuringThreshold=1", // What outlasts a step is state.
                "-XX:G1PeriodicGCInterval=120000");
    }

    /** The launcher's archive, once it has made it. Moving it in memory would give each node a private copy. */
    private static List<String> sharedClasses() {
        String archive = System.getProperty("freshet.classes", "");
        return new File(archive).length() == 0
                ? List.of()
                : List.of(
                        "-XX:SharedArchiveFile=" + archive,
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:ArchiveRelocationMode=0");
    }

    /** A pause lasts until its last thread has had a core, so it gets no more threads than the machine really has {@code cores}. */
    private static List<String> collector(Role role, long heapMb, Machine machine, int cores) {
        boolean isSmall = heapMb < SMALL_HEAP_MB;
        // The serial collector is the cheapest. But it stops a node for up to a second once a few hundred megabytes
        // are live, and lets a small heap under load take twice its plan.
        if (isSmall ? role == Role.CAPTURE : machine.cores() <= Machine.FEW_CORES) {
            return SERIAL_COLLECTOR;
        }
        long youngMb = Math.min(heapMb / 4, youngMb(role));
        List<String> options = new ArrayList<>(List.of(
                "-XX:+UseG1GC",
                "-Xms16m",
                "-XX:+ExplicitGCInvokesConcurrent",
                "-XX:MaxNewSize=" + youngMb + "m",
                "-XX:G1HeapRegionSize=" + (isSmall ? 1 : 4) + "m",
                "-XX:MaxGCPauseMillis=" + (role == Role.WORKER ? 60 : 10),
                // With these four, a heap stays near the size of its contents. See journal/small-heaps.md.
                "-XX:GCTimeRatio=" + (isSmall ? 1 : 4),
                "-XX:MinHeapFreeRatio=5",
                "-XX:MaxHeapFreeRatio=10",
                "-XX:G1HeapWastePercent=1",
                // A load's slow collections would grow the heap by a fifth of its limit, again and again, and the
                // young generation would touch fresh memory each time. See journal/workers-at-work.md.
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:G1ExpandByPercentOfAvailable=1",
                // With these two, the node's MarkingPace decides when the old generation is collected.
                "-XX:-G1UseAdaptiveIHOP",
                "-XX:InitiatingHeapOccupancyPercent=100",
                "-XX:ParallelGCThreads=" + Math.min(isSmall ? 2 : 4, cores),
                "-XX:ConcGCThreads=1",
                isSmall ? "-XX:-UseTransparentHugePages" : "-XX:+UseTransparentHugePages"));
        if (role != Role.WORKER) {
            // What outlasts one collection is data or history, and is copied once. RocksMaps relies on this to free the
            // files of dropped maps.
            options.add("-XX:MaxTenuringThreshold=0");
        }
        if (role == Role.WORKER && heapMb >= BIG_WORKER_MB) {
            // The young generation gets only what is free, less G1's reserve. With a twentieth free, a big step
            // stood still for a fifth of its time. See journal/first-big-step.md.
            options.addAll(List.of("-XX:MinHeapFreeRatio=18", "-XX:MaxHeapFreeRatio=20", "-XX:G1ReservePercent=2"));
        }
        if (role == Role.CAPTURE && machine.hasSpareCores()) {
            options.add(
                    "-XX:ParallelGCThreads=" + Math.min(8, cores)); // All of a first copy's rows outlast a collection.
        }
        if (role == Role.GATEWAY && machine.hasSpareCores()) {
            // Each connection's objects are written again and again. It is cheaper to scan them once for each
            // collection than whenever they have changed, and a smaller young generation would shorten no pause.
            options.addAll(List.of(
                    "-XX:-G1UseConcRefinement",
                    "-Xms" + youngMb * 9 / 4 + "m", // With less, what is live crowds the young generation out.
                    "-XX:NewSize=" + youngMb + "m",
                    "-XX:ParallelGCThreads=" + Math.min(8, cores)));
        }
        return options;
    }

    private static boolean isQuietController(Role role, ClusterConfig config) {
        return role == Role.CONTROLLER
                && config.runsInOneFolder()
                && config.nodes().size() <= QUIET_CONTROLLER_NODES;
    }

    /** About a second's garbage at 40,000 commits a second. */
    private static long youngMb(Role role) {
        return switch (role) {
            case WORKER -> 320;
            case GATEWAY, CAPTURE -> 256;
            case CONTROLLER, TOOL, SOURCE -> 64;
            case REPLICA, STORE -> 32;
        };
    }

    /** Where cores are few, two dozen optimising compilers take them from the load for a minute or more. */
    private static List<String> compiler(Role role, ClusterConfig config, Machine machine) {
        if (machine.isSmall() || isQuietController(role, config)) {
            return FIRST_COMPILER;
        }
        boolean isBulk = role == Role.WORKER || role == Role.CAPTURE;
        if (isBulk && machine.hasSpareCores()) {
            return List.of("-XX:CICompilerCount=" + BULK_COMPILERS);
        }
        // Code that passes messages on is no faster for being inlined deeply, and takes twice as long to compile.
        boolean scans = machine.hasSpareCores() && (role == Role.GATEWAY || role == Role.REPLICA);
        return List.of(
                "-XX:CICompilerCount=" + (machine.hasSpareCores() ? 3 : 2),
                "-XX:FreqInlineSize=" + (scans ? 200 : 100),
                "-XX:MaxInlineLevel=" + (scans ? 8 : 6),
                "-XX:InlineSmallCode=1000");
    }
}
