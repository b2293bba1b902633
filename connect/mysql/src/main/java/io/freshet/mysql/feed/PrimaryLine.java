package io.freshet.mysql.feed;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.CaptureLog;
import io.freshet.connect.api.HistoryId;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.TwoReadings;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.server.Settings;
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

    /** The transactions that a primary had, in MySQL's notation. */
    public record Reading(HistoryId primary, String set) {}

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
        ask(reading);
    }

    @Override
    public void readSecond(Reading first, Consumer<byte[]> readings) {
        ask(second -> {
            if (second.primary.equals(first.primary)) {
                readings.accept(new Readings.Pair(PrimaryId.of(first.primary), first.set, second.set).encode());
            }
        });
    }

    @Override
    public byte[] asBoth(Reading only) {
        return new Readings.Pair(PrimaryId.of(only.primary), only.set, only.set).encode();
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

    private void ask(Consumer<Reading> reading) {
        if (line != null && line.open) {
            line.requests.add(new Request(env.nanoTime(), reading));
            line.asked.release();
        }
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
            String uuid = PrimaryId.of(primary.historyId()).uuid();
            try (Session session = sessions.open(primary.server(), uuid, TIMEOUT)) {
                Settings settings = Settings.of(session);
                answer(() -> open = true);
                while (true) {
                    asked.acquire();
                    Gtids set = session.begun(owned -> settings.own(owned, uuid));
                    Reading reading = new Reading(primary.historyId(), set.toString());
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
