package io.freshet.postgres.log;

import org.jspecify.annotations.Nullable;

/**
 * Where the log's contents came from.
 *
 * @param resyncs the source's count of these when its snapshot was taken
 * @param layout what an earlier release kept instead of a ledger, which is not read
 * @param describedAt how far the server had come when it last described its tables. They may have been anything between
 *     the description before and this one, so no earlier position is taken for a moment.
 * @param ledger the published tables and their copies; only the feeder reads it
 */
public record Origin(Timeline timeline, long resyncs, byte[] layout, long describedAt, byte @Nullable [] ledger) {
    public Origin(Timeline timeline, long resyncs, long describedAt, byte[] ledger) {
        this(timeline, resyncs, new byte[0], describedAt, ledger);
    }

    public Origin on(Timeline later) {
        return new Origin(later, resyncs, layout, describedAt, ledger);
    }
}
