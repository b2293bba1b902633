package io.freshet.servers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * A session as the root of a {@link MysqlServer}, for one thread. The JDBC drivers' licences keep them out of a release. A statement, and a
 * row, may have up to 16 MB.
 */
public final class MysqlClient implements AutoCloseable {
    /** Found rows, protocol 4.1, transactions, secure login, several statements and results, and tracking of the session's state. */
    private static final int CAPABILITIES = 0x2 | 0x200 | 0x2000 | 0x8000 | 0x10000 | 0x20000 | 0x80000 | 0x800000;

    private static final int MOST_BYTES = 0xFFFFFE;
    private static final byte UTF8MB4 = (byte) 255;
    private static final int MORE_RESULTS = 0x8;
    private static final int STATE_CHANGED = 0x4000;
    private static final int TRACKED_GTIDS = 3;

    private final Socket socket;
    private final DataInputStream in;
    private final OutputStream out;
    private String lastGtid = "";

    public MysqlClient(int port) throws SQLException {
        try {
            socket = new Socket(InetAddress.getLoopbackAddress(), port);
            socket.setTcpNoDelay(true);
            in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            out = socket.getOutputStream();
        } catch (IOException e) {
            throw new SQLException(e);
        }
        try {
            receive();
            byte[] login = "root\0\0caching_sha2_password\0".getBytes(UTF_8);
            send(
                    1,
                    allocate(32 + login.length)
                            .putInt(CAPABILITIES)
                            .putInt(MOST_BYTES)
                            .put(UTF8MB4)
                            .put(32, login));
            receive();
        } catch (SQLException e) {
            close();
            throw e;
        }
    }

    /** The rows of the last statement in their order, each with bars between its values. */
    public List<String> rows(String... statements) throws SQLException {
        List<String> rows = new ArrayList<>();
        lastGtid = "";
        for (String statement : statements) {
            byte[] text = ("\3" + statement).getBytes(UTF_8);
            send(0, ByteBuffer.wrap(text));
            do {
                rows.clear();
            } while ((readResult(rows) & MORE_RESULTS) != 0);
        }
        return rows;
    }

    /** That of the last commit of the last call, if the session has {@code session_track_gtids = OWN_GTID}. Otherwise empty. */
    public String lastGtid() {
        return lastGtid;
    }

    @Override
    public void close() throws SQLException {
        try {
            socket.close();
        } catch (IOException e) {
            throw new SQLException(e);
        }
    }

    /** Gives the server's status. */
    private int readResult(List<String> rows) throws SQLException {
        ByteBuffer first = receive();
        int columns = (int) packed(first);
        if (columns == 0) {
            return readOutcome(first);
        }
        for (int skipped = 0; skipped <= columns; skipped++) {
            receive();
        }
        ByteBuffer row = receive();
        for (; row.get(0) != (byte) 0xFE; row = receive()) {
            StringJoiner values = new StringJoiner("|");
            while (row.hasRemaining()) {
                values.add(text(row));
            }
            rows.add(values.toString());
        }
        return row.getShort(3);
    }

    private int readOutcome(ByteBuffer outcome) {
        packed(outcome);
        packed(outcome);
        int status = outcome.getInt() & 0xFFFF;
        if ((status & STATE_CHANGED) != 0) {
            text(outcome);
            packed(outcome);
            while (outcome.hasRemaining()) {
                int kind = outcome.get();
                int length = (int) packed(outcome);
                int end = outcome.position() + length;
                if (kind == TRACKED_GTIDS) {
                    outcome.get();
                    lastGtid = text(outcome);
                }
                outcome.position(end);
            }
        }
        return status;
    }

    private static String text(ByteBuffer from) {
        int length = (int) packed(from);
        if (length < 0) {
            return "null";
        }
        byte[] value = new byte[length];
        from.get(value);
        return new String(value, UTF_8);
    }

    /** Gives -1 for NULL. */
    private static long packed(ByteBuffer from) {
        int first = Byte.toUnsignedInt(from.get());
        long value = 0;
        for (int at = 0; at < (first == 0xFC ? 2 : first == 0xFD ? 3 : first == 0xFE ? 8 : 0); at++) {
            value |= Byte.toUnsignedLong(from.get()) << (Byte.SIZE * at);
        }
        return first < 0xFB ? first : first == 0xFB ? -1 : value;
    }

    private void send(int sequence, ByteBuffer message) throws SQLException {
        if (message.limit() > MOST_BYTES) {
            throw new SQLException("a statement has " + message.limit() + " bytes");
        }
        byte[] packet = new byte[Integer.BYTES + message.limit()];
        ByteBuffer.wrap(packet)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(message.limit() | (sequence << 24))
                .put(message.rewind());
        try {
            out.write(packet);
        } catch (IOException e) {
            throw new SQLException(e);
        }
    }

    private ByteBuffer receive() throws SQLException {
        try {
            byte[] message = new byte[Integer.reverseBytes(in.readInt()) & 0xFFFFFF];
            in.readFully(message);
            if (message.length > MOST_BYTES || message[0] == (byte) 0xFF) {
                throw new SQLException(
                        message.length > MOST_BYTES
                                ? "a row is too long"
                                : new String(message, 3, message.length - 3, UTF_8));
            }
            return ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
        } catch (IOException e) {
            throw new SQLException(e);
        }
    }

    private static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
