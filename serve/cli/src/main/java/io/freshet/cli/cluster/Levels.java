package io.freshet.cli.cluster;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.roll.Footprint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Each role's memory and disk in a cluster on this machine, sampled through a run, to show whether they stay level. */
public final class Levels implements AutoCloseable {
    private final LocalCluster cluster;
    private final Map<String, List<Long>> series = new TreeMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("levels").factory());

    public Levels(LocalCluster cluster, Duration period) {
        this.cluster = cluster;
        var _ = timer.scheduleAtFixedRate(this::sample, period.toMillis(), period.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** A line for each role's memory, and one for its disk. */
    public synchronized List<String> lines() {
        return series.entrySet().stream()
                .map(each -> each.getKey() + ", MB: " + each.getValue())
                .toList();
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private synchronized void sample() {
        Map<String, Long> bytes = new TreeMap<>();
        for (NodeSpec node : cluster.config().nodes()) {
            bytes.merge(
                    "Memory of " + node.role().label(),
                    cluster.processes()
                            .find(node.name())
                            .map(process -> Footprint.of(process).residentBytes())
                            .orElse(0L),
                    Long::sum);
            bytes.merge(
                    "Disk of " + node.role().label(),
                    sizeOf(cluster.folder().nodeFolder(node.name()), new HashSet<>()),
                    Long::sum);
        }
        bytes.forEach((name, total) ->
                series.computeIfAbsent(name, _ -> new ArrayList<>()).add(total >> 20));
    }

    /** Checkpoints are hard links, which count once. */
    private static long sizeOf(Path path, Set<Object> seen) {
        try {
            BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
            if (!file.isDirectory()) {
                return seen.add(file.fileKey()) ? file.size() : 0;
            }
            try (Stream<Path> entries = Files.list(path)) {
                return entries.mapToLong(entry -> sizeOf(entry, seen)).sum();
            }
        } catch (IOException | UncheckedIOException _) {
            // The node has just deleted it.
            return 0;
        }
    }
}
