package io.freshet.gateway.session;

import io.freshet.gateway.net.Delivery;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * When a client's socket is last known to have been open. Its input doesn't show that, since TCP goes on sending for a socket that has been
 * closed. But such a socket answers new bytes with a reset. So it was open after any time if it acknowledges a byte that left later.
 */
final class Acknowledgements {
    /** The rest of the 2 s is for the commit, or for the probes that find that its client can't be reached. */
    private static final long TERM_NANOS = Duration.ofSeconds(1).toNanos();

    /** Each look is a system call, which a busy connection shouldn't make for every answer. */
    private static final long LOOK_GAP_NANOS = TERM_NANOS / 4;

    private static final int MOST_MARKS = 64;

    private record Mark(long nanos, long sent) {}

    private final Supplier<@Nullable Delivery> kernel;

    /** Those that await a later byte's acknowledgement, the oldest first. */
    private final Deque<Mark> marks = new ArrayDeque<>(1);

    private long lookedNanos;
    private long openNanos;
    private long roundTripNanos;

    Acknowledgements(Supplier<@Nullable Delivery> kernel, long now) {
        this.kernel = kernel;
        this.lookedNanos = now - LOOK_GAP_NANOS;
        this.openNanos = now - TERM_NANOS;
    }

    /** Call it before an answer is sent. The client's next request acknowledges that, so it needs no probe if it comes soon. */
    void beforeAnswer(long now) {
        if (now - lookedNanos >= LOOK_GAP_NANOS) {
            look(now);
        }
    }

    /** For how long the client may yet be taken to be there. One that is far away gets the time that its answers need. */
    long nanosLeft(long now) {
        if (knownNanosLeft(now) <= 0) {
            look(now);
        }
        return knownNanosLeft(now);
    }

    long roundTripNanos() {
        return roundTripNanos;
    }

    private long knownNanosLeft(long now) {
        return TERM_NANOS + roundTripNanos - (now - openNanos);
    }

    /** Takes note of what has been acknowledged, and lets whatever is sent next count for this time. */
    void look(long now) {
        Delivery delivery = kernel.get();
        if (delivery == null) {
            // With no counts, all that can be known is that no reset has come since the last look.
            openNanos = lookedNanos;
        } else {
            note(delivery, now);
        }
        lookedNanos = now;
    }

    private void note(Delivery delivery, long now) {
        roundTripNanos = delivery.leastRoundTripNanos();
        if (delivery.isWindowShut()) {
            // No probe could be sent. But a socket that is closed with bytes unread drops all that it has yet to send.
            openNanos = now;
            marks.clear();
        }
        while (!marks.isEmpty() && marks.getFirst().sent < delivery.acknowledged()) {
            openNanos = marks.removeFirst().nanos;
        }
        while (!marks.isEmpty() && (marks.getLast().sent >= delivery.sent() || marks.size() == MOST_MARKS)) {
            marks.removeLast();
        }
        marks.add(new Mark(now, delivery.sent()));
    }
}
