package io.freshet.sinks.run;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Property.UnfinishedRun;
import io.freshet.catalog.SinkDef;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Releases the target of each sink that has ended. The statement has done that, unless the target was down or its gateway
 * died, so every gateway makes sure.
 */
final class Releases {
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(3);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);
    private static final Duration EFFORT = Duration.ofDays(1);

    private record Attempt(SinkDef sink, long endedAt, Duration pause) {}

    private final SinkEnv env;
    private final Endings endings;
    private final Queue<Attempt> due = new ArrayDeque<>();
    private List<SinkDef> running = List.of();
    private Set<SinkDef> recorded = Set.of();
    private Set<SinkDef> dropped = Set.of();
    private @Nullable Catalog known;
    private boolean isAttempting;

    Releases(SinkEnv env, Endings endings) {
        this.env = env;
        this.endings = endings;
    }

    void follow(Catalog catalog) {
        Catalog before = known;
        if (before != null && catalog.version() == before.version()) {
            return;
        }
        known = catalog;
        List<SinkDef> ended = before == null
                ? List.of()
                : before.sinks().stream()
                        .filter(sink ->
                                sink.isStopped() ? catalog.sink(sink.id()).isEmpty() : !sink.isIn(catalog))
                        .toList();

        List<SinkDef> unfinished = UnfinishedRun.allIn(catalog).toList();
        Stream.concat(ended.stream(), unfinished.stream().filter(run -> !recorded.contains(run)))
                .distinct()
                .forEach(run -> attemptAfter(FIRST_PAUSE, run, env.loop().nanoTime()));
        recorded = Set.copyOf(unfinished);
        running = catalog.sinks().stream().filter(sink -> !sink.isStopped()).toList();
        forgetInTime(endings.unfinished()
                .all()
                .filter(run -> catalog.sink(run.id()).isEmpty())
                .toList());
    }

    /** A dropped sink whose target is gone for good must not stay in the catalog for ever. */
    private void forgetInTime(List<SinkDef> ofDroppedSinks) {
        for (SinkDef run : ofDroppedSinks) {
            if (!dropped.contains(run)) {
                env.loop().schedule(EFFORT, () -> endings.unfinished().remove(run::equals, () -> {}));
            }
        }
        dropped = Set.copyOf(ofDroppedSinks);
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
        due.removeIf(attempt -> env.loop().nanoTime() - attempt.endedAt() > EFFORT.toNanos()
                || running.stream().anyMatch(attempt.sink()::sharesTargetWith));
        if (isAttempting || due.isEmpty()) {
            return;
        }
        Attempt next = due.remove();
        isAttempting = true;
        endings.release(next.sink(), failure -> {
            isAttempting = false;
            // A login that is refused is not tried again.
            if (failure.isPresent() && failure.get().kind() != TargetException.Kind.REFUSED) {
                Duration longer = next.pause().plus(next.pause().dividedBy(4));
                attemptAfter(longer.compareTo(LONGEST_PAUSE) < 0 ? longer : LONGEST_PAUSE, next.sink(), next.endedAt());
            }
            attemptNext();
        });
    }
}
