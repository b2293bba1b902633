package io.freshet.runtime.real;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** Watches how much of the machine's CPU time, or its container's, is in use. Any thread may ask. */
final class MachineLoad {
    private static final long PERIOD_NANOS = Duration.ofMillis(900).toNanos();

    /** Work comes in bursts, so threads queue for cores long before all are in use. */
    private static final double CROWDED = 0.75;

    /** Lower, since whoever finds the machine crowded then asks less of it. */
    private static final double ROOMY = 0.62;

    private long readAt = System.nanoTime() - PERIOD_NANOS;
    private boolean isCrowded;

    synchronized boolean isCrowded() {
        long now = System.nanoTime();
        if (now - readAt >= PERIOD_NANOS
                && ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system) {
            readAt = now;
            isCrowded = system.getCpuLoad() > (isCrowded ? ROOMY : CROWDED);
        }
        return isCrowded;
    }
}
