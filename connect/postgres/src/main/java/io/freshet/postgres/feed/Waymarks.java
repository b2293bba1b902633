package io.freshet.postgres.feed;

import io.freshet.connect.api.Standing;
import io.freshet.plan.ServerUrl;
import io.freshet.plan.Upstream;
import io.freshet.postgres.server.Mark;
import io.freshet.postgres.server.Sessions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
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
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final int PERIODS_AFTER_A_REFUSAL = 30;

    /** A standby that lags lacks the latest, and a file that was switched says nothing at its end. */
    private static final int KEPT = 4;

    /** No log file is smaller, so positions within one such stretch are recycled together. */
    private static final long STRETCH_BYTES = 1 << 20;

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

    /** Those that only a server with the log up to this position can show. Any thread may ask. */
    List<Upstream.Witness> from(long position) {
        return marks.stream().filter(mark -> mark.position() >= position).toList();
    }

    /**
     * Returns only when the thread is interrupted.
     *
     * @param streaming gives the server that changes are coming from, or null while they are not
     */
    void keep(Supplier<@Nullable ServerUrl> streaming, Supplier<Standing> log) throws InterruptedException {
        for (long lastDecoded = 0; ; Thread.sleep(PERIOD)) {
            // In this order, since whichever server is streaming has all that the log had taken.
            Standing now = log.get();
            Sighting read = Optional.ofNullable(streaming.get())
                    .flatMap(servers.within(PERIOD)::from)
                    .filter(servers::isProven)
                    .orElse(null);
            boolean quiet = Mark.lastDecoded(now) == lastDecoded;
            lastDecoded = Mark.lastDecoded(now);
            long known =
                    Math.max(lastDecoded, marks.isEmpty() ? 0 : marks.getFirst().position());
            if (read != null && quiet && (now.head() - 1) / STRETCH_BYTES > (known - 1) / STRETCH_BYTES) {
                take(read, now.head());
            }
        }
    }

    private void take(Sighting read, long head) throws InterruptedException {
        try {
            Long digest = logs.digestBefore(read, head);
            if (digest != null
                    && servers.ask(PERIOD)
                            .from(read.server())
                            .filter(later -> later.watch() == read.watch())
                            .isPresent()) {
                Upstream.Witness mark = new Upstream.Witness(read.history().numberAt(head - 1), head, digest);
                LOG.info("Source {} has been quiet up to position {}", source, head);
                marks = Stream.concat(Stream.of(mark), marks.stream())
                        .limit(KEPT)
                        .toList();
            }
        } catch (SQLException e) {
            Thread.sleep(PERIOD.multipliedBy(PERIODS_AFTER_A_REFUSAL));
        }
    }
}
