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
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** One connection, for one thread. Any thread may close it. Values come as text, and strings in the bytes that their columns have. */
public final class Session implements AutoCloseable {
    private static final byte QUERY = 3;
    private static final int MOST_COMMAND_BYTES = 0xFFFFFF - 1;
    private static final int FIELDS_BEFORE_NAME = 4;

    public interface RowReader {
        /** Each value is a {@linkplain Packets#packed length} and its bytes. */
        void read(ByteBuffer row) throws IOException;
    }

    /** Opens sessions with one server. */
    public interface Opener {
        Session open() throws IOException;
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
        List<List<String>> rows = new ArrayList<>();
        each(sql, row -> {
            List<String> values = new ArrayList<>();
            while (row.hasRemaining()) {
                values.add(Packets.text(row));
            }
            rows.add(values);
        });
        return rows;
    }

    /** The same, by the names of the columns. */
    public List<Map<String, String>> records(String sql) throws IOException {
        List<Map<String, String>> records = new ArrayList<>();
        eachNamed(sql, names -> row -> {
            Map<String, String> values = new HashMap<>();
            names.forEach(name -> values.put(name, Packets.text(row)));
            records.add(values);
        });
        return records;
    }

    public String value(String sql) throws IOException {
        return rows(sql).getFirst().getFirst();
    }

    public void each(String sql, RowReader reader) throws IOException {
        eachNamed(sql, _ -> reader);
    }

    /** The reader is made for the names of the columns. */
    public void eachNamed(String sql, Function<List<String>, RowReader> readers) throws IOException {
        send(sql);
        read(readers);
    }

    /** Sends all before it reads any answer, so those before the last must be short enough for a socket's buffer. */
    public void eachOfAll(List<String> queries, RowReader reader) throws IOException {
        for (String sql : queries) {
            send(sql);
        }
        for (int left = queries.size(); left > 0; left--) {
            read(_ -> reader);
        }
    }

    private void read(Function<List<String>, RowReader> readers) throws IOException {
        long columns = Packets.packed(packets.next());
        if (columns < 0) {
            throw new IOException("the server asks for a file");
        }
        if (columns > 0) {
            List<String> names = new ArrayList<>();
            for (ByteBuffer column = packets.next(); !Packets.isEnd(column); column = packets.next()) {
                for (int field = 0; field < FIELDS_BEFORE_NAME; field++) {
                    Packets.skip(column);
                }
                names.add(Packets.text(column));
            }
            RowReader reader = readers.apply(names);
            for (ByteBuffer row = packets.nextRow(); !Packets.isEnd(row); row = packets.nextRow()) {
                reader.read(row);
            }
        }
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
     * @param own gives those of a set that it can have committed first
     */
    public Gtids begun(UnaryOperator<Gtids> own) throws IOException {
        List<String> sets =
                rows("SELECT @@global.gtid_owned, @@global.gtid_executed").getFirst();
        return own.apply(Gtids.parse(sets.getFirst())).union(Gtids.parse(sets.getLast()));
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
}
