package io.freshet.gateway.limit;

import com.sun.management.UnixOperatingSystemMXBean;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import java.lang.management.ManagementFactory;

/**
 * How many clients a gateway takes. Each needs a file descriptor, and so do the gateway's links and spilled views.
 *
 * @param served past this, a client is told 53300
 * @param accepted past this, there is no room even to tell it so, and it is closed at once
 */
public record ConnectionLimit(long served, long accepted) {
    private static final long FEWEST_KEPT_FILES = 1024;
    private static final long MOST_KEPT_FILES = 8192;

    public static ConnectionLimit of(ClusterConfig config) {
        return of(
                config.get(ClusterSetting.GATEWAY_MAX_CONNECTIONS),
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        ? unix.getMaxFileDescriptorCount()
                        : Integer.MAX_VALUE);
    }

    static ConnectionLimit of(long configured, long openFiles) {
        long kept = Math.min(openFiles / 2, Math.clamp(openFiles / 8, FEWEST_KEPT_FILES, MOST_KEPT_FILES));
        long served = Math.min(configured, openFiles - kept - kept / 4);
        return new ConnectionLimit(served, served + kept / 4);
    }
}
