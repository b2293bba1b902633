package io.freshet.postgres.feed;

import io.freshet.connect.api.ReusedPositions;
import io.freshet.connect.api.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which positions a failover or a restore has given up. A reader's position is a bare number from some primary, so only
 * what the servers say after the reader has come can tell whether it is of the history that views show.
 */
final class HistoryChecks {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(250);

    private final Servers servers;
    private final Supplier<Standing> log;
    private final BlockingQueue<Consumer<@Nullable ReusedPositions>> waiting = new LinkedBlockingQueue<>();

    HistoryChecks(Servers servers, Supplier<Standing> log) {
        this.servers = servers;
        this.log = log;
    }

    /** Any thread may call it. */
    void add(Consumer<@Nullable ReusedPositions> answer) {
        waiting.add(answer);
    }

    /** Returns only when the thread is interrupted. */
    void serve() throws InterruptedException {
        while (true) {
            List<Consumer<@Nullable ReusedPositions>> answers = new ArrayList<>();
            answers.add(waiting.take());
            waiting.drainTo(answers);
            Survey survey = survey();
            Standing standing = log.get();
            Provenance origin = Provenance.of(standing);
            if (origin != null && (standing.stop() != null || !mayBeRestored(survey, origin))) {
                long shared =
                        mayBeRestored(survey, origin) || (standing.stop() != null && wasOutOfSight(survey, origin))
                                ? 0
                                : shared(survey, origin);
                ReusedPositions reused = shared < standing.head()
                        ? new ReusedPositions(shared, standing.head()).and(origin.reused())
                        : origin.reused();
                answers.forEach(answer -> answer.accept(reused));
            }
        }
    }

    private Survey survey() throws InterruptedException {
        Survey survey = servers.findPrimary();
        while (survey == null) {
            Thread.sleep(LOOK_AGAIN);
            survey = servers.findPrimary();
        }
        return survey;
    }

    /** A restore keeps its timeline, and doesn't say from where. */
    private static boolean mayBeRestored(Survey survey, Provenance origin) {
        Sighting primary = survey.primary();
        return primary != null && primary.timeline().equals(origin.timeline()) && !origin.hasSeen(primary.startedAt());
    }

    /** A machine that is restored with its memory keeps its start time too. */
    private boolean wasOutOfSight(Survey survey, Provenance origin) {
        Sighting primary = survey.primary();
        return primary != null && primary.timeline().equals(origin.timeline()) && !servers.isProven(primary);
    }

    /** A standby shows a promotion too, once it follows the new primary. */
    private long shared(Survey survey, Provenance origin) {
        return servers.latest().stream()
                .filter(seen -> seen.timeline().isAfter(origin.timeline()) || survey.isPrimary(seen))
                .mapToLong(seen -> seen.history().shares(origin.history()))
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
