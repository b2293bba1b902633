package io.freshet.runtime.real;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How close the machine's unwritten pages are to the mark from which Linux writes them as fast as the device can. Any thread may ask. */
final class DirtyPages {
    static final DirtyPages OF_MACHINE = new DirtyPages(Path.of("/proc/vmstat"), Duration.ofMillis(100));

    /** The rest is for the writers that can't wait. */
    private static final double MANY = 0.6;

    private final Path counters;
    private final long periodNanos;
    private long readAt;
    private boolean areMany;

    DirtyPages(Path counters, Duration period) {
        this.counters = counters;
        this.periodNanos = period.toNanos();
        this.readAt = System.nanoTime() - periodNanos;
    }

    /** False on a system that doesn't count them. */
    synchronized boolean areMany() {
        long now = System.nanoTime();
        if (now - readAt >= periodNanos) {
            readAt = now;
            Map<String, Long> pages = read();
            areMany = (double) pages.getOrDefault("nr_dirty", 0L)
                    > MANY * (double) pages.getOrDefault("nr_dirty_background_threshold", Long.MAX_VALUE);
        }
        return areMany;
    }

    private Map<String, Long> read() {
        try (Stream<String> lines = Files.lines(counters)) {
            return lines.filter(line -> line.startsWith("nr_dirty"))
                    .map(line -> line.split(" ", 2))
                    .collect(Collectors.toMap(words -> words[0], words -> Long.parseLong(words[1])));
        } catch (IOException _) {
            return Map.of();
        }
    }
}
