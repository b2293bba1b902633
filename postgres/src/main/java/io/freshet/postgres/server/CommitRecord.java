package io.freshet.postgres.server;

import io.freshet.postgres.log.Mark;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.postgresql.copy.CopyDual;

/** Looks for a commit in a server's own log files, as a physical standby would read them. That needs no slot. */
public final class CommitRecord {
    private static final int DATA_HEADER_BYTES = 25;

    public enum Finding {
        PRESENT,
        ABSENT,
        /** The server no longer has that part of its log, or won't send it. */
        UNKNOWN
    }

    private CommitRecord() {}

    /**
     * @param session opened for replication, on a server whose log is past the commit; it is of no more use afterwards
     * @param timeline the one on which the server's history passed that position
     */
    public static Finding find(Session session, Mark commit, int timeline) throws SQLException {
        WalPages pages = WalPages.of(session);
        try {
            ByteBuffer record = read(session, commit, timeline, pages);
            // Where the time is within the record depends on what else it holds, and its bytes' order on the machine.
            boolean hasTime = IntStream.rangeClosed(0, record.limit() - Long.BYTES)
                    .mapToLong(record.order(ByteOrder.LITTLE_ENDIAN)::getLong)
                    .anyMatch(word -> word == commit.micros() || Long.reverseBytes(word) == commit.micros());
            return hasTime ? Finding.PRESENT : Finding.ABSENT;
        } catch (SQLException e) {
            if (Sessions.isOutage(e)) {
                throw e;
            }
            return Finding.UNKNOWN;
        }
    }

    private static ByteBuffer read(Session session, Mark commit, int timeline, WalPages pages) throws SQLException {
        CopyDual copy = session.copies()
                .copyDual("START_REPLICATION PHYSICAL " + Session.lsn(commit.start()) + " TIMELINE " + timeline);
        ByteArrayOutputStream record = new ByteArrayOutputStream();
        for (long position = commit.start(); position < commit.end(); ) {
            byte[] frame = copy.readFromCopy();
            if (frame == null) {
                throw new SQLException("the timeline ends before the commit");
            }
            for (int i = DATA_HEADER_BYTES; frame[0] == 'w' && i < frame.length && position < commit.end(); i++) {
                if (!pages.isInHeader(position++)) {
                    record.write(frame[i]);
                }
            }
        }
        return ByteBuffer.wrap(record.toByteArray());
    }
}
