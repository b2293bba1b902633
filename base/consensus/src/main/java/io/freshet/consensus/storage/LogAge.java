package io.freshet.consensus.storage;

import io.freshet.runtime.Env;
import io.freshet.runtime.Uptime;
import io.freshet.runtime.disk.DiskException;
import java.time.Duration;
import java.util.Optional;

/**
 * How long ago a member's earlier runs stored their last entry. Files are dated by the wall clock, which may have been set forward since. So
 * the name of an empty file keeps the least that it has been ahead of the machine's uptime.
 */
public final class LogAge {
    private static final String FOLDER = "raft/clock";
    private static final Duration PERIOD = Duration.ofSeconds(1);
    /** Readings of the two clocks are never quite together. */
    private static final long TOLERANCE_MICROS = 200_000;

    private final Env env;
    private long leastLeadMicros = Long.MAX_VALUE;

    private LogAge(Env env) {
        this.env = env;
    }

    /** Gives no more than that age, or nothing if there is no log, and watches the clock from now on. After a reboot it is 0. */
    public static Optional<Long> microsAtStart(Env env) {
        LogAge age = new LogAge(env);
        long written = MemberFiles.lastEntryMicros(env.disk());
        long micros = env.uptime().map(now -> age.since(written, now)).orElse(0L);
        age.watch();
        env.every(PERIOD, age::watch);
        return Optional.of(micros).filter(_ -> written != 0);
    }

    private long since(long writtenMicros, Uptime now) {
        String prefix = prefixOf(now);
        for (String name : env.disk().list(FOLDER)) {
            if (name.startsWith(prefix)) {
                leastLeadMicros = Math.min(leastLeadMicros, Long.parseLong(name.substring(prefix.length())));
            }
        }
        return leastLeadMicros == Long.MAX_VALUE ? 0 : Math.max(0, now.micros() + leastLeadMicros - writtenMicros);
    }

    private void watch() {
        env.uptime().ifPresent(now -> {
            long lead = env.wallMicros() - now.micros();
            if (lead + TOLERANCE_MICROS < leastLeadMicros) {
                leastLeadMicros = lead;
                env.offload(() -> keep(prefixOf(now) + lead), () -> {});
            }
        });
    }

    private synchronized void keep(String name) {
        try {
            env.disk().list(FOLDER).forEach(old -> env.disk().delete(FOLDER + "/" + old));
            env.disk().open(FOLDER + "/" + name).close();
        } catch (DiskException _) {
            // Without the file, the next run takes its log for new.
        }
    }

    private static String prefixOf(Uptime uptime) {
        return Integer.toHexString(uptime.boot().hashCode()) + "_";
    }
}
