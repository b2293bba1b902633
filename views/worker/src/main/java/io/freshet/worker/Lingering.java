package io.freshet.worker;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Keeps a standby from working off a long backlog at once. Whatever gave it one has usually given the holders one too, and readers
 * wait only for those. It lingers once for each backlog, and only while its own holder gets on and the machine is short of cores.
 */
final class Lingering {
    private static final long LONG_BACKLOG_MICROS = 5_000_000;
    private static final long LEVEL_MICROS = 1_000_000;

    /** It takes this long to see that the holders have filled the machine. */
    private static final long SHORTEST_NANOS = Duration.ofMillis(1500).toNanos();

    private static final long LONGEST_NANOS = Duration.ofSeconds(5).toNanos();

    /** A holder that lives moves the stores or announces a step more often than this, even while it waits for replicas to go on. */
    private static final long SILENCE_NANOS = Duration.ofMillis(600).toNanos();

    private final BooleanSupplier isCrowded;
    private boolean isBehind;
    private long beganNanos;
    private long storeVersion;
    private long heardNanos;

    Lingering(BooleanSupplier isCrowded) {
        this.isCrowded = isCrowded;
    }

    /**
     * Whether the standby is to stand still for now.
     *
     * @param backlogMicros how far it is behind what the replicas could give it
     * @param isHolderAtWork whether the holder announces a step that it is computing in good time
     */
    boolean holds(long backlogMicros, long published, boolean isHolderAtWork, long nowNanos) {
        if (!isBehind && backlogMicros > LONG_BACKLOG_MICROS) {
            isBehind = true;
            beganNanos = nowNanos;
            heardNanos = nowNanos;
        }
        isBehind &= backlogMicros > LEVEL_MICROS;
        if (isHolderAtWork || published != storeVersion) {
            storeVersion = published;
            heardNanos = nowNanos;
        }
        return isBehind
                && nowNanos - heardNanos < SILENCE_NANOS
                && nowNanos - beganNanos < (isCrowded.getAsBoolean() ? LONGEST_NANOS : SHORTEST_NANOS);
    }
}
