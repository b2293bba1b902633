package io.freshet.consensus.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a writer missed when a pause or a cut last kept it from hearing its leader for a lease's term. A client may have given up
 * meanwhile and written elsewhere, while a proxy kept its connection open. A loop that is merely too busy to listen doesn't count.
 */
final class Silences {
    private static final long TERM_NANOS = WriteLease.TERM.toNanos();

    /** @param missedNanos when the last commit before its end was */
    private record Silence(long beganNanos, long endedNanos, long missedNanos) {}

    private final long ticksOfACut;
    private long heardNanos;
    private int unheardTicks;
    private boolean isFault;

    /** When the silence began, if readings come again but the writer has yet to go on. */
    private @Nullable Long beganNanos;

    private @Nullable Long lastCommitNanos;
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
    boolean hear(long now, @Nullable Long commitNanos) {
        boolean followsSilence = now - heardNanos >= TERM_NANOS;
        if (followsSilence && beganNanos == null) {
            beganNanos = heardNanos;
        }
        heardNanos = now;
        unheardTicks = 0;
        if (commitNanos != null) {
            lastCommitNanos = commitNanos;
        }
        return followsSilence;
    }

    /** The writer has a current reading, and may send. */
    void end(long now) {
        if (isFault && beganNanos != null && lastCommitNanos != null && lastCommitNanos - beganNanos > 0) {
            last = new Silence(beganNanos, now, lastCommitNanos);
        }
        isFault = false;
        beganNanos = null;
    }

    /** A transaction that has since run for longer than the silence lasted is slow by itself. Refusing those could starve them. */
    boolean hasOvertaken(Requester client, long now) {
        return last != null
                && last.missedNanos - client.seenNanos() > TERM_NANOS
                && Math.min(now - client.begunNanos(), now - last.endedNanos) <= last.endedNanos - last.beganNanos;
    }
}
