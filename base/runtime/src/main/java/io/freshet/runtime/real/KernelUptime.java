package io.freshet.runtime.real;

import io.freshet.runtime.Uptime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Reads the uptime from Linux. */
final class KernelUptime {
    private KernelUptime() {}

    /** Empty if it can't be read, as when the process is out of files. */
    static Optional<Uptime> read() {
        try {
            String boot =
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
            double seconds =
                    Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0]);
            return Optional.of(new Uptime(boot, Math.round(seconds * 1e6)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
