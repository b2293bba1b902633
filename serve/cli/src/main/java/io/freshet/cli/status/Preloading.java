package io.freshet.cli.status;

import io.freshet.runtime.real.Sockets;
import java.lang.management.ManagementFactory;
import java.security.Security;
import java.sql.DriverManager;
import java.util.List;

/** Most of the time that {@code status} takes goes to loading libraries, one after another. This loads them side by side. */
public final class Preloading {
    private Preloading() {}

    public static void start() {
        List.<Runnable>of(
                        Sockets::clientChannel,
                        DriverManager::getDrivers,
                        Security::getProviders,
                        ManagementFactory::getThreadMXBean)
                .forEach(Thread.ofPlatform().daemon()::start);
    }
}
