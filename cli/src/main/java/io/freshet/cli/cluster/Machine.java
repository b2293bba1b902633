package io.freshet.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The cores and the memory that this process may use, and the cluster that suits them. */
public record Machine(int cores, long memoryMb) {
    /** Respects a container's limits and the CPU affinity. */
    public static Machine current() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new Machine(Runtime.getRuntime().availableProcessors(), system.getTotalMemorySize() >> 20);
    }

    /** Too small for each node to have threads of its own that collect and compile in the background. */
    boolean isSmall() {
        return cores <= 4 || memoryMb < 12_000;
    }

    int workers() {
        return Math.clamp(Math.min(cores / 4, memoryMb / 6000), 2, 8);
    }

    int storeShards() {
        return cores >= 16 && !isSmall() ? 2 : 1;
    }

    /** A part of Lumen that loads within half a minute and leaves the machine room to spare. */
    public double demoScale() {
        long hundredths = Math.min(cores * 3L / 4, memoryMb / 2000);
        return Math.clamp(hundredths, 1, 25) / 100.0;
    }
}
