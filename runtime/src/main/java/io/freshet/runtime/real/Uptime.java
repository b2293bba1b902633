package io.freshet.runtime.real;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Linux counts a suspension in its uptime, and not in the clock behind {@link System#nanoTime}. */
final class Uptime {
    private static final AtomicLong SLEPT_MICROS = new AtomicLong();

    private Uptime() {}

    /** Where the uptime can't be read, as when the process is out of files, the answer stays the same. */
    static long sleptMicros() {
        try {
            double seconds =
                    Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0]);
            SLEPT_MICROS.set(Math.round(seconds * 1e6) - System.nanoTime() / 1000);
        } catch (IOException _) {
            // The last reading stands.
        }
        return SLEPT_MICROS.get();
    }
}
