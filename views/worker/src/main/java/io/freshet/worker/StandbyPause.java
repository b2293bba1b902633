package io.freshet.worker;

import io.freshet.store.protocol.Publishing.LongStep;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a standby out of a big step while the holder is at work on it in good time, since computing it twice at once would take the cores
 * that readers are waiting for. After a burst it waits a little longer, for the other groups' holders and for delivery. It doesn't
 * where bursts are the habit, since it must stay close enough to take over.
 */
final class StandbyPause {
    /** Long steps that last less than this together are no burst. */
    private static final long LEAST_BURST_NANOS = Duration.ofMillis(100).toNanos();

    /** From the start of a burst until the standby makes up for it. */
    private static final long LINGER_NANOS = Duration.ofSeconds(4).toNanos();

    private static final long BETWEEN_BURSTS_NANOS = Duration.ofSeconds(5).toNanos();

    /** The stores' version moves more often than this while the holder lives, even if the sources are idle. */
    private static final long SILENCE_NANOS = Duration.ofMillis(300).toNanos();

    private @Nullable LongStep first;
    private long beganNanos;
    private long announcedNanos;
    private long mayLingerNanos;
    private long storeVersion;
    private long movedNanos;

    StandbyPause(long nowNanos) {
        this.mayLingerNanos = nowNanos;
    }

    /**
     * The furthest version that the standby may step to for now.
     *
     * @param underWay the long step that the holder is at work on in good time, if any
     */
    long limit(@Nullable LongStep underWay, long published, long nowNanos) {
        if (published != storeVersion || underWay != null) {
            storeVersion = published;
            movedNanos = nowNanos;
        }
        announcedNanos = underWay == null ? announcedNanos : nowNanos;
        if (first != null) {
            if ((underWay != null && underWay.from() == first.from()) || lingers(underWay != null, nowNanos)) {
                return nowNanos - movedNanos < SILENCE_NANOS ? first.from() : Long.MAX_VALUE;
            }
            if (nowNanos - beganNanos >= LINGER_NANOS) {
                mayLingerNanos = nowNanos + BETWEEN_BURSTS_NANOS;
            }
        }
        first = underWay;
        beganNanos = nowNanos;
        if (underWay != null && nowNanos - mayLingerNanos < 0) {
            mayLingerNanos = nowNanos + BETWEEN_BURSTS_NANOS;
        }
        return underWay == null ? Long.MAX_VALUE : underWay.from();
    }

    private boolean lingers(boolean isBurstOn, long nowNanos) {
        return beganNanos - mayLingerNanos >= 0
                && nowNanos - beganNanos < LINGER_NANOS
                && (isBurstOn
                        || (announcedNanos - beganNanos >= LEAST_BURST_NANOS
                                && first != null
                                && storeVersion >= first.to()));
    }
}
