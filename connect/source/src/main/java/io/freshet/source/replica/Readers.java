package io.freshet.source.replica;

import io.freshet.core.Heap;
import io.freshet.runtime.Env;
import io.freshet.storage.SpillingMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A replica's read sessions, and what they hold on to together. */
final class Readers {
    /** Each one that waits for its reader holds images and a few chunks. One that is closed goes on when its reader does. */
    private static final long LEAST_STALLED = 32;

    /** A fill reads its tables one after another at one position, and a reader that has lost its link comes back. */
    private static final Duration NEEDED_AFTER_CLOSING = Duration.ofSeconds(10);

    private record Closed(long position, long nanos) {}

    private final Env env;
    private final long maxStalled;
    private final Set<ReadSession> open = new LinkedHashSet<>();

    /** Oldest first. Their positions rise, since one that needs no more than a later one makes no difference. */
    private final Deque<Closed> closed = new ArrayDeque<>();

    Readers(Env env) {
        this.env = env;
        this.maxStalled = Math.max(LEAST_STALLED, Math.min(Heap.BYTES / (8 << 20), env.mapMemoryBytes() >> 20));
    }

    void add(ReadSession session) {
        open.add(session);
    }

    void remove(ReadSession session) {
        if (open.remove(session)) {
            streamEnded(session);
        }
    }

    /** The session has closed, or goes on with another stream. */
    void streamEnded(ReadSession session) {
        if (session.neededAfter() != Long.MAX_VALUE) {
            while (!closed.isEmpty() && closed.getLast().position >= session.neededAfter()) {
                closed.removeLast();
            }
            closed.add(new Closed(session.neededAfter(), env.nanoTime()));
        }
    }

    /** The position after which some reader may still ask for the log. */
    long neededAfter() {
        while (!closed.isEmpty() && env.nanoTime() - closed.getFirst().nanos > NEEDED_AFTER_CLOSING.toNanos()) {
            closed.removeFirst();
        }
        long position = closed.isEmpty() ? Long.MAX_VALUE : closed.getFirst().position;
        for (ReadSession session : open) {
            position = Math.min(position, session.neededAfter());
        }
        return position;
    }

    void onReplayed() {
        open.forEach(ReadSession::onReplayed);
    }

    void beat() {
        open.forEach(ReadSession::beat);
        if (open.size() > maxStalled) {
            open.stream()
                    .filter(ReadSession::isStalled)
                    .sorted(Comparator.comparingLong(ReadSession::lastSentNanos).reversed())
                    .skip(maxStalled)
                    .toList()
                    .forEach(ReadSession::close);
        }
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        open.forEach(session -> session.forEachMap(visitor));
    }

    void closeAll() {
        List.copyOf(open).forEach(ReadSession::close);
    }
}
