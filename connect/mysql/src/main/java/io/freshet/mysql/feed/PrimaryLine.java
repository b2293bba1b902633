package io.freshet.mysql.feed;

import io.freshet.connect.api.CaptureLog;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.TwoReadings;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.plan.SourceDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The controller's session with the primary that capture names. It belongs to the probe's loop, and has a thread for its queries. */
public final class PrimaryLine implements TwoReadings.Servers<PrimaryLine.Reading> {
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration SILENCE = Duration.ofMillis(300);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** What a server had executed. */
    public record Reading(String uuid, String executed) {}

    private record Request(long askedAtNanos, Consumer<Reading> callback) {}

    private final Env env;
    private final String source;
    private final CaptureLog log;
    private final Timer ticker;
    private @Nullable Line line;

    public PrimaryLine(Env env, SourceDef source, CaptureLog log) {
        this.env = env;
        this.source = source.name();
        this.log = log;
        this.ticker = env.every(TICK, this::followPrimary);
    }

    @Override
    public void readFirst(Consumer<Reading> reading) {
        if (line != null && line.open) {
            line.requests.add(new Request(env.nanoTime(), reading));
            line.asked.release();
        }
    }

    @Override
    public void readSecond(Reading first, Consumer<byte[]> readings) {
        readFirst(second -> {
            if (second.uuid.equals(first.uuid)) {
                readings.accept(new Readings.Pair(first.uuid, first.executed, second.executed).encode());
            }
        });
    }

    @Override
    public byte[] asBoth(Reading only) {
        return new Readings.Pair(only.uuid, only.executed, only.executed).encode();
    }

    @Override
    public boolean isAnswering() {
        return line != null
                && line.open
                && (line.requests.isEmpty()
                        || env.nanoTime() - line.requests.getFirst().askedAtNanos < SILENCE.toNanos());
    }

    @Override
    public void close() {
        ticker.cancel();
        drop();
    }

    private void followPrimary() {
        SourceStatus status = log.status();
        SourceStatus.Primary named = status == null ? null : status.primary();
        if (named != null && (line == null || !line.leadsTo(named))) {
            drop();
            line = new Line(named);
        }
    }

    private void drop() {
        if (line != null) {
            line.thread.interrupt();
            line.sessions.close();
            line = null;
        }
    }

    private final class Line {
        final SourceStatus.Primary primary;
        final Sessions sessions = new Sessions(env.config());
        final Deque<Request> requests = new ArrayDeque<>();
        final Semaphore asked = new Semaphore(0);
        final Thread thread;
        boolean open;

        Line(SourceStatus.Primary primary) {
            this.primary = primary;
            this.thread = Thread.ofPlatform()
                    .daemon()
                    .name(env.self().name() + "/probe-" + source)
                    .start(this::serve);
        }

        boolean leadsTo(SourceStatus.Primary named) {
            return named.server().equals(primary.server()) && named.historyId().equals(primary.historyId());
        }

        private void serve() {
            String uuid = Readings.uuidIn(primary.historyId());
            try (Session session = sessions.open(primary.server(), uuid, TIMEOUT)) {
                answer(() -> open = true);
                while (true) {
                    asked.acquire();
                    Reading reading = new Reading(uuid, session.executed().toString());
                    answer(() -> requests.remove().callback.accept(reading));
                }
            } catch (IOException | RuntimeException e) {
                answer(PrimaryLine.this::drop);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }

        private void answer(Runnable task) {
            env.execute(() -> {
                if (equals(line)) {
                    task.run();
                }
            });
        }
    }
}
