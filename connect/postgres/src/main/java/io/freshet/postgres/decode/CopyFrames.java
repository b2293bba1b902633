package io.freshet.postgres.decode;

import io.freshet.connect.api.Edits;
import io.freshet.core.SqlState;
import io.freshet.postgres.server.CodePage;
import io.freshet.postgres.server.Session;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.PGStream;

/**
 * Reads the messages of a {@code COPY} or of a replication stream. The driver takes each into memory whole, and one can be a
 * gigabyte, so they are read from beneath it. Values that no row could hold are left out as they pass.
 */
final class CopyFrames {
    /** The text of the biggest row, if it is all {@code bytea}. */
    private static final int MOST_TEXT_BYTES = 2 * Edits.MOST_ROW_BYTES + (1 << 16);

    private static final int BLOCK_BYTES = 1 << 16;

    private final PGStream wire;
    private final CopyOut copy;
    private final @Nullable CodePage codePage;
    /** Of the message that is being shortened. */
    private int left;

    private interface Shortener {
        void shorten(DataOutputStream out) throws IOException;
    }

    CopyFrames(Session session, CopyOut copy) throws SQLException {
        this.wire = session.wire();
        this.copy = copy;
        this.codePage = CodePage.of(session.encoding());
    }

    /** The next line of COPY's text format, or null after the last. */
    byte @Nullable [] nextLine() throws SQLException {
        byte[] line = next(this::shortenLine);
        return line == null || codePage == null ? line : codePage.toUtf8(line, 0, line.length);
    }

    /**
     * The next message of the replication protocol, or null after the last.
     *
     * @param headerBytes how many come before the tuples, if it is a change
     */
    byte @Nullable [] nextMessage(int headerBytes) throws SQLException {
        return next(out -> shortenChange(headerBytes, out));
    }

    /** Whether more has come, or does within a millisecond. */
    boolean isReady() throws SQLException {
        try {
            // Under TLS only a read can tell, which the driver would try once a second.
            wire.setMinStreamAvailableCheckDelay(0);
            return wire.hasMessagePending();
        } catch (IOException e) {
            throw broken(e);
        }
    }

    private static SQLException broken(IOException cause) {
        return new SQLException(
                "the connection broke: " + cause.getMessage(), SqlState.CONNECTION_FAILURE.code(), cause);
    }

    private byte @Nullable [] next(Shortener shortener) throws SQLException {
        try {
            // The driver would go on from a notice or a changed setting to the next message.
            for (int type = wire.peekChar(); type == 'd' || type == 'N' || type == 'S'; type = wire.peekChar()) {
                wire.receiveChar();
                left = wire.receiveInteger4() - Integer.BYTES;
                if (type != 'd') {
                    wire.skip(left);
                } else if (left <= MOST_TEXT_BYTES) {
                    return wire.receive(left);
                } else {
                    ByteArrayOutputStream shorter = new ByteArrayOutputStream();
                    shortener.shorten(new DataOutputStream(shorter));
                    return shorter.toByteArray();
                }
            }
        } catch (IOException e) {
            throw broken(e);
        }
        return copy.readFromCopy();
    }

    private void shortenChange(int headerBytes, DataOutputStream out) throws IOException {
        out.write(take(headerBytes));
        while (left > 0) {
            byte[] tuple = take(1 + Short.BYTES);
            out.write(tuple);
            int room = MOST_TEXT_BYTES;
            for (int count = ByteBuffer.wrap(tuple).getShort(1); count > 0; count--) {
                byte kind = take(1)[0];
                int length = kind == 't' ? ByteBuffer.wrap(take(Integer.BYTES)).getInt() : 0;
                out.write(length > room ? Fields.TOO_LONG_MARK : kind);
                if (length > room) {
                    wire.skip(length);
                    left -= length;
                } else if (kind == 't') {
                    out.writeInt(length);
                    out.write(take(length));
                    room -= length;
                }
            }
        }
    }

    /** It counts a value without its escapes, so that it leaves out the same ones as from a change. */
    private void shortenLine(DataOutputStream out) throws IOException {
        ByteArrayList field = new ByteArrayList();
        int room = MOST_TEXT_BYTES;
        int length = 0;
        boolean escaped = false;
        while (left > 0) {
            for (byte next : take(Math.min(left, BLOCK_BYTES))) {
                if (next == '\t' || next == '\n') {
                    out.write(length > room ? new byte[] {'\\', Fields.TOO_LONG_MARK} : field.toByteArray());
                    out.write(next);
                    room -= length > room ? 0 : length;
                    length = 0;
                    field.clear();
                } else {
                    escaped = !escaped && next == '\\';
                    length += escaped ? 0 : 1;
                    if (length <= room) {
                        field.add(next);
                    }
                }
            }
        }
    }

    private byte[] take(int count) throws IOException {
        left -= count;
        return wire.receive(count);
    }
}
