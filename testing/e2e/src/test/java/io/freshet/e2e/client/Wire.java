package io.freshet.e2e.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.StringJoiner;
import javax.net.SocketFactory;

/** Sends protocol messages one by one, on a socket that the JDBC driver has logged in. */
public final class Wire implements AutoCloseable {
    private static final ThreadLocal<Socket> OPENED = new ThreadLocal<>();

    private final Connection login;
    private final Socket socket;
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
    private final List<String> transcript = new ArrayList<>();

    Wire(String jdbcUrl, Properties credentials) throws SQLException, IOException {
        Properties properties = (Properties) credentials.clone();
        properties.setProperty("socketFactory", Sockets.class.getName());
        properties.setProperty("sslmode", "disable");
        login = DriverManager.getConnection(jdbcUrl, properties);
        socket = OPENED.get();
        socket.setSoTimeout(60_000);
    }

    Wire query(String sql) {
        return add('Q', sql);
    }

    Wire parse(String name, String sql) {
        return add('P', name, sql, (short) 0);
    }

    Wire bind(String portal, String statement, String... values) {
        List<Object> fields = new ArrayList<>(List.of(portal, statement, (short) 0, (short) values.length));
        for (String value : values) {
            fields.add(value.length());
            fields.add(value.getBytes(UTF_8));
        }
        fields.add((short) 0);
        return add('B', fields.toArray());
    }

    Wire describe(char target, String name) {
        return add('D', target + name);
    }

    Wire execute(String portal, int rows) {
        return add('E', portal, rows);
    }

    /** Parse, Bind, Describe and Execute, all unnamed. */
    Wire run(String sql, String... values) {
        return parse("", sql).bind("", "", values).describe('P', "").execute("", 0);
    }

    Wire sync() {
        return add('S');
    }

    Wire copyData(String text) {
        return add('d', (Object) text.getBytes(UTF_8));
    }

    /** A message whose fields are strings, 16- and 32-bit numbers, and raw bytes. */
    Wire add(char type, Object... fields) {
        ByteBuffer message = ByteBuffer.allocate(1 << 16).put((byte) type).putInt(0);
        for (Object field : fields) {
            switch (field) {
                case String text -> message.put(text.getBytes(UTF_8)).put((byte) 0);
                case Short number -> message.putShort(number);
                case Integer number -> message.putInt(number);
                default -> message.put((byte[]) field);
            }
        }
        unsent.write(message.putInt(1, message.position() - 1).array(), 0, message.position());
        return this;
    }

    /** Sends what has been added in one piece, and reads up to the next message of each of these types in turn. */
    Wire await(String types) throws IOException {
        socket.getOutputStream().write(unsent.toByteArray());
        unsent.reset();
        DataInputStream in = new DataInputStream(socket.getInputStream());
        for (int seen = 0; seen < types.length(); ) {
            char type = (char) in.readByte();
            ByteBuffer body = ByteBuffer.wrap(in.readNBytes(in.readInt() - Integer.BYTES));
            // Whether columns are described before an error depends on when the server happens to find it.
            if (type == 'E' && !transcript.isEmpty() && transcript.getLast().startsWith("T")) {
                transcript.removeLast();
            }
            if (type != 'S') {
                transcript.add(type + " " + summary(type, body));
            }
            seen += type == types.charAt(seen) ? 1 : 0;
        }
        return this;
    }

    /** Sends bytes until they end or the socket is closed. */
    void pour(byte[] bytes) {
        try {
            socket.getOutputStream().write(bytes);
        } catch (IOException _) {
            transcript.add("closed");
        }
    }

    /** Closes the socket without a word. */
    void vanish() throws IOException {
        socket.close();
    }

    /** Like {@link #await}, but up to the ReadyForQuery after a row with this text. */
    Wire awaitRow(String text) throws IOException {
        do {
            await("D");
        } while (!transcript.getLast().contains(text));
        return await("Z");
    }

    /** Every message received but ParameterStatus, with the fields that don't depend on the server. */
    List<String> transcript() {
        return transcript;
    }

    private static String summary(char type, ByteBuffer body) {
        if (type == 'E' || type == 'N') {
            String fields = UTF_8.decode(body).toString();
            return fields.substring(fields.indexOf("\0C") + 2, fields.indexOf("\0C") + 7);
        }
        if (type != 'T') {
            return UTF_8.decode(body).toString().replaceAll("\\p{Cntrl}+", " ");
        }
        StringJoiner columns = new StringJoiner(", ");
        for (int left = body.getShort(); left > 0; left--) {
            StringBuilder name = new StringBuilder();
            for (byte b = body.get(); b != 0; b = body.get()) {
                name.append((char) b);
            }
            body.position(body.position() + 6);
            columns.add(
                    name + " " + body.getInt() + " " + body.getShort() + " " + body.getInt() + " " + body.getShort());
        }
        return columns.toString();
    }

    @Override
    public void close() throws SQLException {
        login.close();
    }

    /** Keeps the socket that the driver opens. */
    public static final class Sockets extends SocketFactory {
        @Override
        public Socket createSocket() {
            OPENED.set(new Socket());
            return OPENED.get();
        }

        @Override
        public Socket createSocket(String host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress local, int localPort) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
            throw new UnsupportedOperationException();
        }
    }
}
