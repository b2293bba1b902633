package io.freshet.runtime.real;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.tls.Tls;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The time for which a loop is held up through no fault of its machine: by its own process's collector, by its own reads from the disk and, where every peer runs on
 * the same machine, by a crowd that they all wait in. The kernel shares a crowded machine unevenly, so one of them would seem sick.
 */
final class OwnDelays {
    private static final Path THREAD_TIMES = Path.of("/proc/thread-self/schedstat");
    private static final Path THREAD_INPUT = Path.of("/proc/thread-self/io");
    private static final int READ_BYTES_FIELD = 9;
    private static final Path LOAD = Path.of("/proc/loadavg");
    private static final long USUAL_WAIT_NANOS = 1_000_000;

    /** Those called cycles run beside the program. */
    private final List<GarbageCollectorMXBean> pauses = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();

    private final boolean arePeersHere;
    private double readBytes;
    private long askedNanos = System.nanoTime();
    private long waitedNanos;
    private long excusedNanos;

    OwnDelays(NodeSpec self) {
        this.arePeersHere = Tls.isLoopback(self.host());
    }

    /** Ask on the loop. */
    long nanos() {
        long now = System.nanoTime();
        double read = field(THREAD_INPUT, READ_BYTES_FIELD);
        // Nothing tells how long the device took, so all of the time is put down to it.
        excusedNanos += read > readBytes ? now - askedNanos : 0;
        readBytes = read;
        askedNanos = now;
        if (arePeersHere) {
            long waited = (long) field(THREAD_TIMES, 1);
            if (waited - waitedNanos > USUAL_WAIT_NANOS && isCrowded()) {
                excusedNanos += waited - waitedNanos;
            }
            waitedNanos = waited;
        }
        return excusedNanos
                + 1_000_000
                        * pauses.stream()
                                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                                .sum();
    }

    /** Whether more threads want to run than there are cores, now or over the last minute. */
    private static boolean isCrowded() {
        return Math.max(field(LOAD, 0), field(LOAD, 3)) > Runtime.getRuntime().availableProcessors();
    }

    /** It is 0 where the kernel doesn't tell. */
    private static double field(Path file, int place) {
        try {
            return Double.parseDouble(Files.readString(file).split("[ /\n]", -1)[place]);
        } catch (IOException _) {
            return 0;
        }
    }
}
