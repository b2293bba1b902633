package io.freshet.postgres.feed;

import io.freshet.catalog.Catalog;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.core.Check;
import io.freshet.postgres.server.Sessions;
import io.freshet.runtime.config.ClusterSetting;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out capture's commands, each on a thread that may block, and reports what comes of them. */
final class PostgresConnection implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresConnection.class);
    private static final Duration SURVEY_PATIENCE = Duration.ofMillis(700);

    /** After a few stalls, for the sake of a server that is only far away. */
    private static final Duration LONG_SURVEY_PATIENCE = Duration.ofSeconds(4);

    private static final int IMPATIENT_TRIES = 3;

    private interface Step {
        Observation run() throws SQLException, Stall, InterruptedException;
    }

    private final Workbench bench;
    private final ExecutorService feeding;
    private final Consumer<Observation> observer;
    private final Sessions sessions;
    private Future<?> step;
    private volatile @Nullable Follower follower;

    PostgresConnection(Workbench bench, ExecutorService feeding, Standing log, Consumer<Observation> observer) {
        this.bench = bench;
        this.feeding = feeding;
        this.observer = observer;
        this.sessions = bench.newSessions();
        bench.outbox().expectNothing();
        this.step = submit(() -> open(log));
    }

    @Override
    public void restart(Catalog catalog, long after, boolean forgotten) {
        step = submit(() -> follower().restart(catalog, after, forgotten));
    }

    @Override
    public void stream(Origin origin) {
        step = submit(() -> follower().next(origin));
    }

    @Override
    public void adopted(boolean counted) {
        bench.outbox().adopted(counted);
    }

    @Override
    public void expedite(long position) {
        bench.outbox().expect(position);
    }

    @Override
    public boolean outlastWriters(long request, Part part) {
        return follower().outlastWriters(request, part);
    }

    @Override
    public void snapshot(Chunk chunk) {
        follower().chunks().read(chunk, follower().table(chunk.tableId()));
    }

    @Override
    public void pin(long request, Part part, long after) {
        follower().chunks().pin(request, part, after);
    }

    @Override
    public void unpin(long request) {
        follower().chunks().unpin(request);
    }

    @Override
    public void close() {
        sessions.close();
        step.cancel(true);
        feeding.execute(() -> {
            Activity activity = bench.activity();
            if (activity.streaming) {
                activity.streamedAtNanos = System.nanoTime();
                activity.triesSinceStreaming = 0;
            }
            activity.streaming = false;
            activity.reading = null;
            Optional.ofNullable(follower).ifPresent(Follower::close);
        });
    }

    private Observation open(Standing log) throws SQLException, Stall, InterruptedException {
        Activity activity = bench.activity();
        long patience =
                bench.env().config().get(ClusterSetting.POSTGRES_SLOT_PATIENCE).toNanos();
        Survey.Choice choice = bench.servers()
                .ask(activity.triesSinceStreaming++ < IMPATIENT_TRIES ? SURVEY_PATIENCE : LONG_SURVEY_PATIENCE)
                .choose(log, System.nanoTime() - activity.streamedAtNanos < patience);
        activity.reading = new Activity.Reading(choice.from().server(), sessions);
        follower = new Follower(bench, sessions, choice.from(), observer::accept);
        return follower().open(choice.snapshotReason());
    }

    private Follower follower() {
        return Check.notNull(follower, "the follower");
    }

    private Future<?> submit(Step next) {
        return feeding.submit(() -> {
            try {
                observer.accept(next.run());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (Stall e) {
                observer.accept(new Observation.Ended(e));
            } catch (SQLException e) {
                observer.accept(new Observation.Ended(stallFor(e)));
            } catch (RuntimeException e) {
                // One source's odd server must not stop a node that hosts them all. The log's own checks are on the
                // loop.
                LOG.error("Following source {} failed", bench.source().name(), e);
                observer.accept(new Observation.Ended(Stall.stopped("capture failed (" + Confidential.mark(e) + ")")));
            } catch (Error e) {
                bench.env().execute(() -> {
                    throw e;
                });
            }
        });
    }

    /** A standby's slot can lose catalog rows that it needs without being invalidated, which gives an internal error. */
    private Stall stallFor(SQLException failure) {
        return new Stall(
                Sessions.isOutage(failure)
                        ? Stall.Kind.WAITING
                        : String.valueOf(failure.getSQLState()).startsWith("XX")
                                ? Stall.Kind.UNREADABLE
                                : Stall.Kind.FAILED,
                "reading "
                        + Confidential.mark(Check.notNull(bench.activity().reading, "the server")
                                .server()) + " failed (" + Confidential.mark(Sessions.describe(failure)) + ")");
    }
}
