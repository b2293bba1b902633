package io.freshet.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.network.ServerException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/** One connection, for one thread. Any thread may close it. Values come as text, and strings in the bytes that their columns have. */
public final class Session implements AutoCloseable {
    private static final byte QUERY = 3;
    private static final int MOST_COMMAND_BYTES = 0xFFFFFF - 1;

    public interface RowReader {
        /** Each value is a {@linkplain Packets#packed length} and its bytes. */
        void read(ByteBuffer row) throws IOException;
    }

    private final Socket socket;
    private final Packets packets;
    private final OutputStream out;
    private final Consumer<Session> onClosed;

    Session(Socket socket, Consumer<Session> onClosed) throws IOException {
        this.socket = socket;
        this.packets = new Packets(socket.getInputStream());
        this.out = new BufferedOutputStream(socket.getOutputStream());
        this.onClosed = onClosed;
    }

    public static String identifier(String name) {
        return "`" + name.replace("`", "``") + "`";
    }

    /** A string that needs no escapes, and takes the collation of what it is compared with. */
    public static String literal(String text) {
        return "_utf8mb4 X'" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "'";
    }

    /** The server's number for a failure, or 0 if it is not the server's. */
    public static int codeOf(IOException failure) {
        return failure instanceof ServerException refusal ? refusal.getErrorCode() : 0;
    }

    /** NULL comes as an empty string. */
    public List<List<String>> rows(String sql) throws IOException {
        send(sql);
        return rows();
    }

    public String value(String sql) throws IOException {
        return rows(sql).getFirst().getFirst();
    }

    public void each(String sql, RowReader reader) throws IOException {
        send(sql);
        read(reader);
    }

    /** The user's account, as a grant names it. */
    public String account() throws IOException {
        return "'" + value("SELECT CURRENT_USER()").replaceFirst("@(?=[^@]*$)", "'@'") + "'";
    }

    /** Every transaction that the server has committed, and perhaps acknowledged. */
    public Gtids executed() throws IOException {
        return Gtids.parse(value("SELECT @@global.gtid_executed"));
    }

    /** Those that it is committing or applying. Rows become visible, and are sent to replicas, while their transaction is among these. */
    public Gtids owned() throws IOException {
        return Gtids.parse(value("SELECT @@global.gtid_owned"));
    }

    /**
     * Those that it has executed, and those of its own that it is committing. One that it only applies is owned from its start.
     *
     * @param uuid the server's
     */
    public Gtids begun(String uuid) throws IOException {
        List<String> sets =
                rows("SELECT @@global.gtid_owned, @@global.gtid_executed").getFirst();
        return Gtids.parse(sets.getFirst()).from(uuid).union(Gtids.parse(sets.getLast()));
    }

    /** Says whether the server has executed these, after waiting up to a second. */
    public boolean awaitExecuted(Gtids wanted) throws IOException {
        return value("SELECT WAIT_FOR_EXECUTED_GTID_SET('" + wanted + "', 1)").equals("0");
    }

    /** Sends a command, whose answers come from {@link #packets}. */
    public void send(byte[] command) throws IOException {
        if (command.length > MOST_COMMAND_BYTES) {
            throw new IOException("a command would take " + command.length + " bytes");
        }
        out.write(new byte[] {
            (byte) command.length, (byte) (command.length >> Byte.SIZE), (byte) (command.length >> Short.SIZE), 0
        });
        out.write(command);
        out.flush();
    }

    public Packets packets() {
        return packets;
    }

    /** Sets how long the server may stay silent when it owes an answer. */
    public void setTimeout(Duration timeout) throws IOException {
        socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
    }

    @Override
    public void close() {
        onClosed.accept(this);
    }

    private void send(String sql) throws IOException {
        byte[] text = sql.getBytes(UTF_8);
        send(ByteBuffer.allocate(1 + text.length).put(QUERY).put(text).array());
    }

    private List<List<String>> rows() throws IOException {
        List<List<String>> rows = new ArrayList<>();
        read(row -> {
            List<String> values = new ArrayList<>();
            while (row.hasRemaining()) {
                int length = (int) Math.max(0, Packets.packed(row));
                values.add(new String(Packets.arrayOf(row), row.position(), length, UTF_8));
                row.position(row.position() + length);
            }
            rows.add(values);
        });
        return rows;
    }

    private void read(RowReader reader) throws IOException {
        long columns = Packets.packed(packets.next());
        if (columns < 0) {
            throw new IOException("the server asks for a file");
        }
        if (columns > 0) {
            for (long skipped = 0; skipped <= columns; skipped++) {
                packets.next();
            }
            for (ByteBuffer row = packets.next(); !Packets.isEnd(row); row = packets.next()) {
                if (packets.wasCutShort()) {
                    throw new IOException("a row has over " + (Packets.MOST_BYTES >> 20) + " MB");
                }
                reader.read(row);
            }
        }
    }
}
