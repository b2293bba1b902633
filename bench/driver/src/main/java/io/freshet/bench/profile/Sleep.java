package io.freshet.bench.profile;

import java.util.Locale;
import java.util.stream.Stream;

/** What a thread is doing, by the kernel's function in which it sleeps. */
enum Sleep {
    /** It runs, or waits for a core. */
    NONE,
    /** A loop with nothing to do until the next message or timer. */
    MESSAGES,
    /** For another thread, a tick or the collector. */
    PARKED,
    DISK,
    /** For a lock of the kernel's, as on a process's map of memory. */
    KERNEL;

    static Sleep in(String function) {
        if (function.equals("0")) {
            return NONE;
        }
        if (has(function, "poll", "sk_wait", "wait_woken")) {
            return MESSAGES;
        }
        if (has(function, "futex", "nanosleep")) {
            return PARKED;
        }
        return has(
                        function,
                        "folio",
                        "page",
                        "bio",
                        "blk",
                        "io_sched",
                        "rq_qos",
                        "jbd2",
                        "ext4",
                        "xfs",
                        "xlog",
                        "btrfs",
                        "buffer",
                        "transaction")
                ? DISK
                : KERNEL;
    }

    private static boolean has(String function, String... parts) {
        return Stream.of(parts).anyMatch(function::contains);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
