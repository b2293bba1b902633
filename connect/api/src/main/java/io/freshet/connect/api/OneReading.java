package io.freshet.connect.api;

import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The probe of an upstream whose parts have no common order. The link reads it once, and then stops its stream exactly there. So the
 * position has all that was there when the attempt began, and nothing that was sent after round one ended.
 */
public final class OneReading implements SourceProbe {
    private static final byte[] READING = {};
    private static final byte[] GLANCE = {1};

    private final CaptureLog log;

    public OneReading(CaptureLog log) {
        this.log = log;
    }

    /** Whether the link is asked only if it has anything new, and need not read the upstream. */
    public static boolean isGlance(byte[] readings) {
        return Arrays.equals(readings, GLANCE);
    }

    @Override
    public boolean isCausal() {
        return true;
    }

    @Override
    public Attempt begin(Duration hold, LongConsumer position) {
        Round round = new Round(position);
        if (isResponsive()) {
            log.judge(hold.isZero() ? GLANCE : READING, round::onVerdict);
        }
        return round;
    }

    @Override
    public void summarize(Duration timeout, Consumer<Optional<Summary>> callback) {
        log.summarize(timeout, callback);
    }

    @Override
    public void expire(ExpiryOrder order) {
        log.expire(order);
    }

    @Override
    public boolean isBeingRead() {
        return log.isStreaming();
    }

    @Override
    public boolean isResponsive() {
        return isBeingRead() && log.takesReadings();
    }

    @Override
    public String trouble() {
        return Objects.requireNonNullElse(log.trouble(), "whose records are still being read");
    }

    @Override
    public void close() {
        log.close();
    }

    private static final class Round implements Attempt {
        private @Nullable LongConsumer position;
        private Consumer<Verdict> callback = _ -> {};

        Round(LongConsumer position) {
            this.position = position;
        }

        void onVerdict(Verdict verdict) {
            LongConsumer first = position;
            position = null;
            if (first != null) {
                // A glance looks for a position beyond the last moment.
                first.accept(verdict instanceof Verdict.Deferred later && later.doubtful() ? Long.MAX_VALUE : 0);
            }
            callback.accept(verdict);
        }

        @Override
        public void confirm(Consumer<Verdict> verdict) {
            callback = verdict;
        }

        @Override
        public void abandon() {
            position = null;
            callback = _ -> {};
        }
    }
}
