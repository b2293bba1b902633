package io.freshet.connect.sinks;

import io.freshet.plan.Catalog;
import io.freshet.plan.SinkDef;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Releases the target of each sink that this gateway sees end. The statement has done that, unless the target was down or its gateway
 * died, so every gateway makes sure.
 */
final class Releases {
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(3);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);
    private static final long EFFORT_NANOS = Duration.ofDays(1).toNanos();

    private record Attempt(SinkDef sink, long endedAt, Duration pause) {}

    private final SinkEnv env;
    private final Endings endings;
    private final Queue<Attempt> due = new ArrayDeque<>();
    private List<SinkDef> running = List.of();
    private boolean isAttempting;

    Releases(SinkEnv env, Endings endings) {
        this.env = env;
        this.endings = endings;
    }

    void follow(Catalog catalog) {
        for (SinkDef sink : running) {
            if (catalog.sink(sink.id()).filter(sink::equals).isEmpty()) {
                attemptAfter(FIRST_PAUSE, sink, env.loop().nanoTime());
            }
        }
        running = catalog.sinks().stream().filter(sink -> !sink.isStopped()).toList();
        running.forEach(endings::onRunning);
    }

    private void attemptAfter(Duration pause, SinkDef sink, long endedAt) {
        env.loop().schedule(pause, () -> {
            due.add(new Attempt(sink, endedAt, pause));
            attemptNext();
        });
    }

    /** One at a time, since a cascade can end hundreds of sinks on one server. */
    private void attemptNext() {
        // A successor's claim does all that a release would.
        due.removeIf(attempt -> env.loop().nanoTime() - attempt.endedAt() > EFFORT_NANOS
                || running.stream().anyMatch(attempt.sink()::sharesTargetWith));
        if (isAttempting || due.isEmpty()) {
            return;
        }
        Attempt next = due.remove();
        isAttempting = true;
        env.loop().<Boolean>offload(() -> isSettled(next.sink()), isSettled -> {
            isAttempting = false;
            if (!isSettled) {
                Duration longer = next.pause().plus(next.pause().dividedBy(4));
                attemptAfter(longer.compareTo(LONGEST_PAUSE) < 0 ? longer : LONGEST_PAUSE, next.sink(), next.endedAt());
            }
            attemptNext();
        });
    }

    /** A login that is refused is not tried again. */
    private boolean isSettled(SinkDef sink) {
        return endings.release(sink)
                .filter(failure -> failure.kind() != TargetException.Kind.REFUSED)
                .isEmpty();
    }
}
