package io.freshet.postgres.server;

import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import io.freshet.postgres.log.Mark;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.postgresql.copy.CopyDual;

/**
 * Looks for commits in a server's own log files, as a physical standby would read them. That needs no slot.
 *
 * @param session opened for replication, on a server whose log is past what is asked for; it serves one question
 * @param timeline the one on which the server's history passed there
 */
public record WalFiles(Session session, int timeline) {
    private static final int DATA_HEADER_BYTES = 25;
 private static final int RECORD_HEADER_BYTES = 24;
    // The kind of a record is in the third word of its header: its operation, and then whose it is.
    private static final long KIND_BITS = 0xffff_ff70L;
    private static final long COMMIT = 0x100;
    private static final long COMMIT_PREPARED = 0x130;
    private static final long LONGEST_RECORD = 1L << 30;

    public enum Finding {
        PRESENT,
        ABSENT,
        /** The server no longer has that part of its log, or won't send it. */
        UNKNOWN
    }

    private interface Bytes {
        void accept(long position, byte next);
    }

    public Finding find(Mark commit) throws SQLException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            read(commit.start(), commit.end(), (_, next) -> bytes.write(next));
        } catch (SQLException e) {
            if (Sessions.isOutage(e)) {
                throw e;
            }
            return Finding.UNKNOWN;
        }
        // Where the time is within the record depends on what else it holds, and its bytes' order on the machine.
        ByteBuffer record = ByteBuffer.wrap(bytes.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
        boolean hasTime = IntStream.rangeClosed(0, record.limit() - Long.BYTES)
                .mapToLong(record::getLong)
                .anyMatch(word -> word == commit.micros() || Long.reverseBytes(word) == commit.micros());
        return hasTime ? Finding.PRESENT : Finding.ABSENT;
    }

    /** A digest of the header of the record that starts here, and so of its checksum; null if that part of the log is gone. */
    @Nullable
    Long digestAt(long start) throws SQLException {
        CRC32C digest = new CRC32C();
        try {
            read(start, WalPages.of(session).after(start, RECORD_HEADER_BYTES), (_, next) -> digest.update(next));
        } catch (SQLException e) {
            if (Sessions.isOutage(e)) {
                throw e;
            }
            return null;
        }
        return digest.getValue();
    }

    /**
     * Those of these transactions that may have committed between two records' ends. The commit of a prepared one has
     * no id in its header, and is given as 0.
     */
    public Set<Integer> committed(Set<Integer> xids, long after, long upto) throws SQLException {
        Set<Integer> found = new HashSet<>();
        long[] header = new long[3];
        read(after, upto, (position, next) -> {
            header[2] = header[2] >>> Byte.SIZE | (long) next << (Long.SIZE - Byte.SIZE);
            if (position % Long.BYTES == Long.BYTES - 1) {
                int xid = (int) (header[0] >>> Integer.SIZE);
                long kind = header[2] & KIND_BITS;
                if (kind == COMMIT && xid != 0) {
                    IntStream.of(xid, Integer.reverseBytes(xid))
                            .filter(xids::contains)
                            .forEach(found::add);
                } else if (kind == COMMIT_PREPARED
                        && xid == 0
                        && header[1] < position
                        && header[1] > Math.max(0, position - LONGEST_RECORD)) {
                    found.add(0);
                }
                header[0] = header[1];
                header[1] = header[2];
            }
        });
        return found;
    }

    /** Gives the records' bytes, without the pages' headers. */
    private void read(long start, long end, Bytes reader) throws SQLException {
        WalPages pages = WalPages.of(session);
        CopyDual copy =
                session.copies().copyDual("START_REPLICATION PHYSICAL " + Session.lsn(start) + " TIMELINE " + timeline);
        for (long position = start; position < end; ) {
            byte[] frame = copy.readFromCopy();
            if (frame == null) {
                throw new SQLException("the timeline ends before position " + end);
            }
            for (int i = DATA_HEADER_BYTES; frame[0] == 'w' && i < frame.length && position < end; i++, position++) {
                if (!pages.isInHeader(position)) {
                    reader.accept(position, frame[i]);
                }
            }
        }
    }
}
