package io.freshet.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.freshet.cli.CommandException;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import java.lang.management.ManagementFactory;
import java.util.Objects;

/** The cores and the memory that this process may use, and the cluster that suits them. */
public record Machine(int cores, long memoryMb) {
    static final int FEW_CORES = 4;
    private static final int NODES_OF_A_SMALL_CLUSTER = 25;
    private static final String MEMORY_VARIABLE = "FRESHET_MEMORY_MB";

    /** Respects a container's limits and the CPU affinity, or the memory that the user allows. */
    public static Machine current() {
        String allowed = Objects.requireNonNullElse(System.getenv(MEMORY_VARIABLE), "");
        CommandException.require(allowed.matches("\\d{0,9}"), MEMORY_VARIABLE + " must be a number of megabytes");
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new Machine(
                Runtime.getRuntime().availableProcessors(),
                allowed.isEmpty() ? system.getTotalMemorySize() >> 20 : Long.parseLong(allowed));
    }

    /** This machine with the memory that a cluster was planned for, unless the user now allows another amount. */
    Machine plannedFor(ClusterConfig config) {
        long planned = config.get(ClusterSetting.MEMORY_MB);
        return planned == 0 || isMemoryGiven() ? this : new Machine(cores, planned);
    }

    /** The cluster's file with the memory that the user allows, if any, so that later commands plan for it too. */
    public ClusterConfig remember(ClusterConfig config) {
        return isMemoryGiven() ? config.withSetting(ClusterSetting.MEMORY_MB.name(), memoryMb) : config;
    }

    private static boolean isMemoryGiven() {
        return !Objects.requireNonNullElse(System.getenv(MEMORY_VARIABLE), "").isEmpty();
    }

    /** Too small for each node to have threads of its own that collect and compile in the background. */
    boolean isSmall() {
        return cores <= FEW_CORES || memoryMb < 12_000;
    }

    /** A new cluster's settings. Each moment wakes every node, so a small machine takes fewer. */
    public ClusterConfig tune(ClusterConfig config) {
        return cores <= FEW_CORES ? config.withSetting("moments.interval_ms", 100) : config;
    }

    /** The machine on which a whole small cluster would have as much room as this one gives so many nodes. */
    Machine asRoomyAsFor(int nodes) {
        return new Machine(cores * NODES_OF_A_SMALL_CLUSTER / nodes, memoryMb * NODES_OF_A_SMALL_CLUSTER / nodes);
    }

    boolean hasSpareCores() {
        return cores >= 16 && !isSmall();
    }

    int workers() {
        return Math.clamp(Math.min(cores / 4, memoryMb / 6000), 2, 6);
    }

    int storeShards() {
        return hasSpareCores() ? 2 : 1;
    }

    /** A part of Lumen that loads within half a minute and leaves the machine room to spare. */
    public double demoScale() {
        long thousandths = Math.min((cores - 2L) * 8, memoryMb / 200);
        return Math.clamp(thousandths, 5, 250) / 1000.0;
    }
}
