package io.freshet.consensus.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When a pause, a cut or an outage last kept a writer from hearing its leader for a lease's term. A client may have given up
 * meanwhile and written elsewhere, while a proxy kept its connection open. A loop that is merely too busy to listen doesn't count.
 */
final class Silences {
    private static final long TERM_NANOS = WriteLease.TERM.toNanos();

    private record Silence(long beganNanos, long endedNanos) {}

    private final long ticksOfACut;
    private long heardNanos;
    private int unheardTicks;
    private boolean isFault;

    /** When the silence began, if readings come again but the writer has yet to go on. */
    private @Nullable Long beganNanos;

    private @Nullable Silence last;

    Silences(long now, Duration tick) {
        heardNanos = now;
        ticksOfACut = WriteLease.TERM.dividedBy(tick) - 1;
    }

    /** The loop has had the time to listen. */
    void tick() {
        isFault |= ++unheardTicks >= ticksOfACut;
    }

    /** @param isNew whether the writer may be younger than the pause */
    void notePause(long sinceNanos, boolean isNew) {
        isFault = true;
        if (isNew && sinceNanos - heardNanos < 0) {
            heardNanos = sinceNanos;
        }
    }

    /** Notes a reading, and says whether a silence came before it. */
    boolean hear(long now) {
        boolean followsSilence = now - heardNanos >= TERM_NANOS;
        if (followsSilence && beganNanos == null) {
            beganNanos = heardNanos;
        }
        heardNanos = now;
        unheardTicks = 0;
        return followsSilence;
    }

    /** The writer has a current reading, and may send. */
    void end(long now) {
        if (isFault && beganNanos != null) {
            last = new Silence(beganNanos, now);
        }
        isFault = false;
        beganNanos = null;
    }

    /** A transaction that has since run for longer than the silence lasted is slow by itself. Refusing those could starve them. */
    boolean hasHeldUp(Requester client, long now) {
        return last != null
                && last.endedNanos - client.seenNanos() > 0
                && Math.min(now - client.begunNanos(), now - last.endedNanos) <= last.endedNanos - last.beganNanos;
    }
}
