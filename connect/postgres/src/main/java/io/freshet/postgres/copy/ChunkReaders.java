package io.freshet.postgres.copy;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Part;
import io.freshet.core.Check;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Sessions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The threads that read one connection's chunks, each with a session of its own. Requests come from one thread, and never block. */
public final class ChunkReaders implements AutoCloseable {
    private static final Duration IDLE = Duration.ofSeconds(2);

    private interface Work {
        Observation.Answer run(ChunkSession session) throws SQLException, InterruptedException;
    }

    private final Sessions sessions;
    private final ServerUrl server;
    private final Consumer<Observation.Answer> answers;
    private final Executor parsers;
    private final Writers writers;

    @SuppressWarnings("ThreadLocalUsage") // Its threads end with it.
    private final ThreadLocal<ChunkSession> own = new ThreadLocal<>();

    private final ThreadFactory threads;
    private final ExecutorService pool;
    private final Map<Long, ExecutorService> pinned = new ConcurrentHashMap<>();

    /** The caller closes the sessions. */
    public ChunkReaders(Sessions sessions, ServerUrl server, Executor parsers, Consumer<Observation.Answer> answers) {
        this.parsers = parsers;
        this.sessions = sessions;
        this.server = server;
        this.answers = answers;
        this.writers = new Writers(sessions, server);
        ThreadFactory plain = Thread.ofPlatform()
                .daemon()
                .name(Thread.currentThread().getName() + "-copy-", 1)
                .factory();
        this.threads = tasks -> plain.newThread(() -> {
            try {
                tasks.run();
            } finally {
                closeOwn();
            }
        });
        this.pool = new ThreadPoolExecutor(
                0, Integer.MAX_VALUE, IDLE.toNanos(), TimeUnit.NANOSECONDS, new SynchronousQueue<>(), threads);
    }

    /** The table is null if it is no longer followed, which capture is about to hear. */
    public void read(Chunk chunk, @Nullable Followed table) {
        if (table == null) {
            answers.accept(ChunkSession.busy(chunk.request()));
        } else {
            submit(
                    chunk.pin() == 0 ? pool : Check.notNull(pinned.get(chunk.pin()), "the pin"),
                    chunk.request(),
                    session -> session.read(chunk, table));
        }
    }

    /** Takes note of the partitions that have joined their tables between two descriptions, the first of which holds up to a position. */
    public void noteJoined(Layout before, Layout now, long after) {
        for (Layout.Table table : now.tables()) {
            before.table(table.oid())
                    .ifPresent(was -> table.leaves().stream()
                            .filter(leaf -> was.leaf(leaf.oid()).isEmpty())
                            .forEach(leaf -> writers.noteJoined(leaf.oid(), after)));
        }
    }

    public void pin(long request, Part part, long after) {
        submit(
                pinned.computeIfAbsent(request, _ -> Executors.newSingleThreadExecutor(threads)),
                request,
                session -> session.pin(request, part, after));
    }

    public void unpin(long request) {
        Check.notNull(pinned.remove(request), "the pin").shutdown();
    }

    @Override
    public void close() {
        pool.shutdownNow();
        pinned.values().forEach(ExecutorService::shutdownNow);
    }

    private void submit(ExecutorService executor, long request, Work work) {
        executor.execute(() -> {
            try {
                if (own.get() == null || !own.get().isOpen()) {
                    own.set(new ChunkSession(sessions.open(server, ChunkSession.TIMEOUT), writers, parsers));
                }
                answers.accept(work.run(own.get()));
            } catch (SQLException | RuntimeException e) {
                closeOwn();
                answers.accept(new Observation.Refused(
                        request,
                        Observation.Refused.Cause.FAILED,
                        e instanceof SQLException failure ? Sessions.describe(failure) : e.toString()));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private void closeOwn() {
        Optional.ofNullable(own.get()).ifPresent(ChunkSession::close);
        own.remove();
    }
}
