package io.freshet.connect.api;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.source.BigTransaction;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The probe of an upstream that has no hold. It reads in each round, and leaves the verdict to the log. So round one need give no
 * position, and waits for no replica.
 *
 * @param <R> a first reading
 */
public final class TwoReadings<R> implements SourceProbe {
    /** The upstream's servers. They answer on the probe's loop, or never. */
    public interface Servers<R> {
        void readFirst(Consumer<R> reading);

        /** Reads again, and gives both readings as {@link Connector.Link#probe} takes them. */
        void readSecond(R first, Consumer<byte[]> readings);

        /** Gives one reading in the place of both. Each must be of what the upstream had at a single instant. */
        byte[] asBoth(R only);

        /** Whether they have been heard from in the last 300 ms or so. */
        boolean isAnswering();

        void close();
    }

    private final Env env;
    private final String name;
    private final CaptureLog log;
    private final Servers<R> servers;
    private long secondReadings;
    private int judging;

    /** The last reading that was found in the log. */
    private @Nullable R settled;

    /** Whether it had moved when it was last read twice. */
    private boolean restless;

    public TwoReadings(Env env, String name, CaptureLog log, Servers<R> servers) {
        this.env = env;
        this.name = name;
        this.log = log;
        this.servers = servers;
    }

    @Override
    public Attempt begin(Duration hold, LongConsumer position) {
        return new Round(position);
    }

    @Override
    public void summarize(Duration timeout, Consumer<Optional<Summary>> callback) {
        log.summarize(timeout, callback);
    }

    @Override
    public void watchBigTransactions(Consumer<List<BigTransaction>> listener) {
        log.watchBigTransactions(listener);
    }

    @Override
    public boolean isBeingRead() {
        return log.isStreaming() && servers.isAnswering();
    }

    @Override
    public boolean isResponsive() {
        return isBeingRead() && log.takesReadings();
    }

    @Override
    public @Nullable String trouble() {
        String trouble = log.trouble();
        if (trouble != null || !servers.isAnswering()) {
            return Objects.requireNonNullElse(trouble, "whose servers don't answer");
        }
        SourceStatus status = log.status();
        return judging == 0 || status == null
                ? null
                : "whose changes have yet to come from " + Confidential.mark(String.valueOf(status.decoding()));
    }

    @Override
    public @Nullable String remedy() {
        return restless
                ? "source " + name + " has no hold, and a view may read only one such source that is busy"
                : null;
    }

    @Override
    public boolean canBeTheInstant() {
        return true;
    }

    @Override
    public void close() {
        servers.close();
        log.close();
    }

    private final class Round implements Attempt {
        private final long secondReadingsBefore = secondReadings;
        private @Nullable R first;
        private boolean over;

        Round(LongConsumer position) {
            servers.readFirst(reading -> {
                if (!over) {
                    first = reading;
                    // A glance looks for a position beyond the last moment. In an attempt only the verdict's counts.
                    position.accept(reading.equals(settled) ? 0 : Long.MAX_VALUE);
                }
            });
        }

        @Override
        public void confirm(Consumer<Verdict> callback) {
            servers.readSecond(
                    Check.notNull(first, "the first reading"),
                    readings -> judge(readings, verdict -> {
                        restless = verdict instanceof Verdict.MovedTo
                                || (restless && !(verdict instanceof Verdict.StoodAt));
                        callback.accept(verdict);
                    }));
        }

        @Override
        public void confirmAsTheInstant(Consumer<Verdict> callback) {
            byte[] readings = servers.asBoth(Check.notNull(first, "the first reading"));
            env.execute(() -> judge(readings, callback));
        }

        private void judge(byte[] readings, Consumer<Verdict> callback) {
            Consumer<Verdict> tell = verdict -> {
                settled = verdict instanceof Verdict.StoodAt ? first : settled;
                if (!over) {
                    callback.accept(verdict);
                }
            };
            // Of two attempts that overlap, the earlier instant may have the later position. Only one may count.
            if (secondReadings++ != secondReadingsBefore) {
                tell.accept(new Verdict.Moved());
            } else if (!over) {
                judging++;
                log.judge(readings, verdict -> {
                    judging--;
                    tell.accept(verdict);
                });
                tell.accept(new Verdict.Deferred(false, false));
            }
        }

        @Override
        public void abandon() {
            over = true;
        }
    }
}
