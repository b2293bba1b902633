package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.WalFiles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that two servers have one history, by the bytes of their logs. Timelines can't: a restored copy keeps its number,
 * and the record that tells two promotions apart is recycled. It belongs to one thread.
 */
final class LogComparer {
    private static final Logger LOG = LoggerFactory.getLogger(LogComparer.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    private static final Duration FIRST_REST = Duration.ofSeconds(1);
    private static final Duration LONGEST_REST = Duration.ofSeconds(30);

    /** After a server has not given the part of its log that it was asked for. */
    private record Rest(long sinceNanos, Duration length) {}

    /** The last of a run's log before a position. */
    private record Sample(long run, long end, long digest) {}

    private final Sessions sessions;
    private final Servers servers;

    /** What a server that lags is yet to be compared with, which the other may have recycled by then. */
    private final Map<ServerUrl, Sample> awaited = new HashMap<>();

    private final Map<ServerUrl, Rest> rests = new HashMap<>();

    LogComparer(Sessions sessions, Servers servers) {
        this.sessions = sessions;
        this.servers = servers;
    }

    /**
     * How far the other server's log has just been found to be the same as this one's, or 0 if it has not. Servers that are
     * found to differ are {@link Servers#noteApart noted}.
     *
     * @param end where a record of this server's log ends; the answer is this, or one that was given in an earlier call
     */
    long shared(Sighting own, long end, Sighting other) {
        Rest rest = rests.get(other.server());
        if (servers.areApart(own, other)
                || (rest != null
                        && System.nanoTime() - rest.sinceNanos() < rest.length().toNanos())) {
            return 0;
        }
        rests.remove(other.server());
        try {
            Sample sample = awaited.remove(other.server());
            if (sample == null || sample.run() != own.startedAt()) {
                sample = sampleOf(own, end);
            } else if (other.position() < sample.end()) {
                awaited.put(other.server(), sample);
                return 0;
            }
            return sample == null ? 0 : compare(own, sample, other);
        } catch (SQLException e) {
            LOG.debug(
                    "Could not compare the logs of {} and {}: {}", own.server(), other.server(), Sessions.describe(e));
            Duration length = rest == null
                    ? FIRST_REST
                    : Collections.min(List.of(rest.length().multipliedBy(2), LONGEST_REST));
            rests.put(other.server(), new Rest(System.nanoTime(), length));
            return 0;
        }
    }

    private long compare(Sighting own, Sample sample, Sighting other) throws SQLException {
        Sample its = sampleOf(other, sample.end());
        if (its != null && its.digest() == sample.digest()) {
            servers.noteShared(own, other, sample.end());
            return sample.end();
        }
        // A primary sends only what it has flushed, so it is never behind a server that follows it.
        if (its == null && other.standby()) {
            awaited.put(other.server(), sample);
        } else {
            LOG.warn("Server {} has another history than {}", other.server(), own.server());
            servers.noteApart(own, other);
        }
        return 0;
    }

    private @Nullable Sample sampleOf(Sighting seen, long end) throws SQLException {
        Long digest = digestBefore(seen, end);
        return digest == null ? null : new Sample(seen.startedAt(), end, digest);
    }

    /** Null if the server has not come that far. It fails if that part of its log is gone. */
    @Nullable
    Long digestBefore(Sighting seen, long end) throws SQLException {
        Session session = sessions.openForReplication(seen.server(), TIMEOUT);
        try {
            session.requireRun(seen.startedAt());
            return session.position() < end
                    ? null
                    : new WalFiles(session, seen.history().numberAt(end - 1)).digestBefore(end);
        } finally {
            session.abort();
        }
    }
}
