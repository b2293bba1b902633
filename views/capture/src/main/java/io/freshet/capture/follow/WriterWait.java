package io.freshet.capture.follow;

import io.freshet.connect.api.Connection;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A copy's {@linkplain Connection#outlastWriters wait} for the transactions that were open on its part. The copy takes no change and
 * reads no chunk until the stream has passed their ends. So the log needs no record of it: a copy that has a chunk has waited.
 */
final class WriterWait {
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** An operator is told of one that has lasted this long. */
    private static final Duration LONG = Duration.ofSeconds(5);

    private final long sinceNanos;
    private long end = UNKNOWN;

    /** Why the connector's last look failed. */
    @Nullable
    String trouble;

    WriterWait(long now) {
        this.sinceNanos = now;
    }

    /** The position by which they had all ended. None is that high until they have. */
    long end() {
        return end;
    }

    void endAt(long position) {
        end = position;
        trouble = null;
    }

    boolean isLong(long now) {
        return end == UNKNOWN && now - sinceNanos >= LONG.toNanos();
    }
}
