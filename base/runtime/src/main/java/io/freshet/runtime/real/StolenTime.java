package io.freshet.runtime.real;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Watches how much of the CPU time that a virtual machine asks for goes to its host's other guests. Any thread may ask. */
final class StolenTime {
    private static final long PERIOD_NANOS = Duration.ofMillis(900).toNanos();
    private static final double SMOOTHING = 0.25;

    /** Places among the ticks on the first line of Linux's {@code /proc/stat}: user, nice, system, irq and softirq, and then steal. */
    private static final int[] USED = {0, 1, 2, 5, 6};

    private static final int STOLEN = 7;

    /** Half a core for a second. An idle machine's few ticks make no high share. */
    private static final double LEAST_TICKS = 50;

    private record Ticks(long used, long stolen) {}

    private long readAt = System.nanoTime() - PERIOD_NANOS;
    private @Nullable Ticks last;
    private double share;

    synchronized double share() {
        long now = System.nanoTime();
        if (now - readAt >= PERIOD_NANOS) {
            readAt = now;
            Ticks ticks = read();
            if (ticks != null && last != null) {
                long stolen = Math.max(0, ticks.stolen - last.stolen);
                double asked = (double) (stolen + Math.max(0, ticks.used - last.used));
                share += SMOOTHING * ((double) stolen / Math.max(asked, LEAST_TICKS) - share);
            }
            last = ticks;
        }
        return share;
    }

    /** Null where the system doesn't say. */
    private static @Nullable Ticks read() {
        try (BufferedReader stat = Files.newBufferedReader(Path.of("/proc/stat"))) {
            long[] ticks = Arrays.stream(String.valueOf(stat.readLine()).split(" +"))
                    .skip(1)
                    .mapToLong(Long::parseLong)
                    .toArray();
            return ticks.length > STOLEN
                    ? new Ticks(IntStream.of(USED).mapToLong(at -> ticks[at]).sum(), ticks[STOLEN])
                    : null;
        } catch (IOException | NumberFormatException _) {
            return null;
        }
    }
}
