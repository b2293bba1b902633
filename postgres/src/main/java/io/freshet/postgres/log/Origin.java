package io.freshet.postgres.log;

/**
 * Where the log's contents came from.
 *
 * @param resyncs the source's count of these when its snapshot was taken
 * @param layout the published tables as the server described them; only the feeder reads it
 * @param describedAt how far the server had come when it did
 */
public record Origin(Timeline timeline, long resyncs, byte[] layout, long describedAt) {
    public Origin on(Timeline later) {
        return new Origin(later, resyncs, layout, describedAt);
    }
}
