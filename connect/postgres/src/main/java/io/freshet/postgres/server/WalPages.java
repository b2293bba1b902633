package io.freshet.postgres.server;

import java.sql.SQLException;

/** The sizes of a server's log pages and files. */
public record WalPages(long pageBytes, long segmentBytes) {
    private static final int PAGE_HEADER = 24;
    private static final int SEGMENT_HEADER = 40;
    private static final int STRETCH_BYTES = 64 << 10;

    public static WalPages of(Session session) throws SQLException {
        return session.one(
                "SELECT current_setting('wal_block_size'), pg_size_bytes(current_setting('wal_segment_size'))",
                row -> new WalPages(row.getLong(1), row.getLong(2)));
    }

    /**
     * Where the last record ends, given where the next will start. They differ after a record that fills its page, and
     * an idle server would then never flush or replay as far as the insert position.
     */
    public long endOfRecords(long inserted) {
        return inserted % pageBytes == headerAt(inserted) ? inserted - headerAt(inserted) : inserted;
    }

    /** Where the last stretch of log before a record's end starts. It stays in one file, which is blank after a switch. */
    long startOfStretchBefore(long end) {
        return Math.max(startOfFileBefore(end), end % segmentBytes == 0 ? 0 : end - STRETCH_BYTES);
    }

    /** Where the file starts that has the last byte before this position. */
    public long startOfFileBefore(long end) {
        return (end - 1) / segmentBytes * segmentBytes;
    }

    boolean isInHeader(long position) {
        return position % pageBytes < headerAt(position);
    }

    private int headerAt(long position) {
        return position % segmentBytes < pageBytes ? SEGMENT_HEADER : PAGE_HEADER;
    }
}
