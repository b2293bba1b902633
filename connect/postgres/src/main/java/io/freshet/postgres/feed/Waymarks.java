package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Standing;
import io.freshet.plan.Upstream;
import io.freshet.postgres.server.Mark;
import io.freshet.postgres.server.Sessions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Digests of the server's log at the stream's latest positions, while the published tables are quiet. The last commit may then be in
 * a file that is recycled, and a standby that takes over can still show that it has the same history, by one of these.
 */
final class Waymarks {
    private static final Logger LOG = LoggerFactory.getLogger(Waymarks.class);
    private static final Duration PERIOD = Duration.ofMillis(50);
    private static final Duration USUAL_REST = Duration.ofSeconds(1);
    private static final Duration REST_AFTER_A_REFUSAL = Duration.ofSeconds(30);

    /** A standby that lags lacks the latest. */
    private static final int KEPT = 4;

    /** No log file is smaller, so positions within one such stretch are recycled together. */
    private static final long STRETCH_BYTES = 1 << 20;

    private static final long USUAL_FILE_BYTES = 16 << 20;

    private final String source;
    private final Servers servers;
    private final LogComparer logs;

    /** The latest first. */
    private volatile List<Upstream.Witness> marks = List.of();

    Waymarks(String source, Sessions sessions, Servers servers) {
        this.source = source;
        this.servers = servers;
        this.logs = new LogComparer(sessions, servers);
    }

    /** Those that only a server with the log up to this position can show, an earlier leader's among them. Any thread may ask. */
    List<Upstream.Witness> from(long position, Provenance origin) {
        return Stream.concat(marks.stream(), loggedIn(origin).stream())
                .filter(mark -> mark.position() >= position)
                .distinct()
                .toList();
    }

    /** Logging rewrites the whole origin, so it takes the latest only if that will outlast the last commit, and all that it has. */
    Provenance addedTo(Provenance origin, Standing log) {
        Upstream.Witness latest = marks.stream().findFirst().orElse(null);
        List<Upstream.Witness> logged = loggedIn(origin);
        if (latest == null) {
            return origin;
        }
        long known = Math.max(
                Mark.lastDecoded(log), logged.isEmpty() ? 0 : logged.getFirst().position());
        return latest.position() / USUAL_FILE_BYTES <= known / USUAL_FILE_BYTES
                ? origin
                : origin.marked(Stream.concat(Stream.of(latest), logged.stream())
                        .limit(KEPT)
                        .toList());
    }

    private static List<Upstream.Witness> loggedIn(Provenance origin) {
        return Objects.requireNonNullElse(origin.waymarks(), List.of());
    }

    /**
     * Returns only when the thread is interrupted.
     *
     * @param streaming gives the server that changes are coming from, or null while they are not
     */
    void keep(Supplier<@Nullable ServerUrl> streaming, Supplier<Standing> log) throws InterruptedException {
        for (long takenAt = System.nanoTime(); ; Thread.sleep(PERIOD)) {
            // In this order, since whichever server is streaming has all that the log had taken.
            Standing now = log.get();
            Sighting read = Optional.ofNullable(streaming.get())
                    .flatMap(servers.within(USUAL_REST)::from)
                    .filter(servers::isProven)
                    .orElse(null);
            long known = Math.max(
                    Mark.lastDecoded(now),
                    marks.isEmpty() ? 0 : marks.getFirst().position());
            long enough = System.nanoTime() - takenAt < USUAL_REST.toNanos() ? USUAL_FILE_BYTES : STRETCH_BYTES;
            // A file that was switched ends in blanks.
            if (read != null && (now.head() / enough > known / enough) && now.head() % STRETCH_BYTES != 0) {
                takenAt = System.nanoTime();
                take(read, now.head());
            }
        }
    }

    private void take(Sighting read, long head) throws InterruptedException {
        try {
            Long digest = logs.digestBefore(read, head);
            if (digest != null) {
                Upstream.Witness mark = new Upstream.Witness(read.history().numberAt(head - 1), head, digest);
                LOG.info("Source {} has been quiet up to position {}", source, head);
                marks = Stream.concat(Stream.of(mark), marks.stream())
                        .limit(KEPT)
                        .toList();
            }
        } catch (SQLException e) {
            Thread.sleep(Sessions.isOutage(e) ? USUAL_REST : REST_AFTER_A_REFUSAL);
        }
    }
}
