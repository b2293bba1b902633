package io.freshet.e2e.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Check;
import io.freshet.gateway.session.SqlServer;
import io.freshet.sim.Simulation;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.shaded.com.ongres.scram.client.ScramClient;
import org.postgresql.shaded.com.ongres.scram.common.exception.ScramException;

/**
 * A client of the simulated gateways, which speaks the PostgreSQL protocol. It connects when it needs to, to any of
 * them, and hangs up when it has lost patience.
 */
final class SqlClient {
    static final String PASSWORD = "simulated";

    /** The state of an answer that never came. */
    static final String BROKEN = "broken";

    private static final Duration WATCH_PERIOD = Duration.ofMillis(50);
    private static final Pattern ONE_WRITE = Pattern.compile("(INSERT|UPDATE|DELETE) [^;]*");
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final int[] TIMEOUTS_MILLIS = {0, 0, 3, 100, 700};

    /**
     * What a query gave.
     *
     * @param state its SQLSTATE, or {@link #BROKEN}; null if it succeeded
     * @param value the first column of its last row
     */
    record Answer(
            @Nullable String state,
            String message,
            @Nullable String value) {
        boolean succeeded() {
            return state == null;
        }

        boolean isUnknown() {
            return "40003".equals(state) || BROKEN.equals(state);
        }

        /** How long afterwards the statement may still take its place in the log. */
        Duration grace() {
            return BROKEN.equals(state) ? Duration.ofSeconds(2) : Duration.ZERO;
        }
    }

    /** The notices and warnings that it has been sent. */
    final List<String> notices = new ArrayList<>();

    /** The codes of the errors that it has been sent. */
    final List<String> errors = new ArrayList<>();

    /** The settings that it has been told last. */
    final Map<String, String> parameters = new HashMap<>();

    /** When it was sent anything. */
    final List<Duration> heardAt = new ArrayList<>();

    /** The rows of its last answer, with an empty text for NULL. */
    final List<List<String>> rows = new ArrayList<>();

    private final Simulation sim;
    private final SqlGateways gateways;
    private final @Nullable String home;
    private @Nullable Connection connection;
    private String user = "freshet";
    private int longestMillis = 20_000;

    SqlClient(Simulation sim, SqlGateways gateways) {
        this(sim, gateways, null);
    }

    private SqlClient(Simulation sim, SqlGateways gateways, @Nullable String home) {
        this.sim = sim;
        this.gateways = gateways;
        this.home = home;
    }

    /** For a script: a client that keeps to one gateway, and sets no timeout. */
    static SqlClient patient(Simulation sim, SqlGateways gateways, String gateway) {
        return new SqlClient(sim, gateways, gateway);
    }

    /** Lets it wait this long for an answer. */
    SqlClient waiting(Duration longest) {
        longestMillis = (int) longest.toMillis();
        return this;
    }

    /** Has it log in as a role whose password is {@link #PASSWORD}. */
    SqlClient as(String role) {
        user = role;
        return this;
    }

    Answer run(String sql) {
        return sim.await(done -> query(sql, done));
    }

    /** Sends a query, after logging in if there is no connection. */
    void query(String sql, Consumer<Answer> callback) {
        if (connection != null
                && home == null
                && ONE_WRITE.matcher(sql).matches()
                && sim.random().nextBoolean()) {
            runPrepared(connection, sql, callback);
            return;
        }
        if (connection != null) {
            connection.request(message('Q', sql + "\0"), callback);
            return;
        }
        connection = new Connection(home == null ? gateways.any() : gateways.named(home));
        connection.request(startup(), login -> {
            if (login.succeeded()) {
                query(sql, callback);
            } else {
                hangUp();
                callback.accept(new Answer("08001", login.message(), null));
            }
        });
    }

    /** Takes the gateway's short path for prepared writes. */
    private void runPrepared(Connection open, String sql, Consumer<Answer> callback) {
        open.socket.send(message('P', "\0" + sql + "\0\0\0"));
        open.request(message('S', ""), parsed -> {
            if (parsed.succeeded()) {
                open.socket.send(message('B', "\0".repeat(8)));
                open.socket.send(message('E', "\0".repeat(5)));
                open.request(message('S', ""), callback);
            } else {
                callback.accept(parsed);
            }
        });
    }

    /** Sends statements by the extended protocol, with no Sync. It must be logged in. */
    void pipe(String... statements) {
        SqlSocket socket = Check.notNull(connection, "a connection").socket;
        for (String sql : statements) {
            socket.send(message('P', "\0" + sql + "\0\0\0"));
            socket.send(message('B', "\0".repeat(8)));
            socket.send(message('E', "\0".repeat(5)));
        }
    }

    /** A prepared statement's name, and its values. */
    record Call(String statement, List<String> values) {}

    /** Whether the next request would go on the same connection as the last. */
    boolean isConnected() {
        return connection != null;
    }

    int moves() {
        return Check.notNull(connection, "a connection").socket.moves;
    }

    /** Prepares a statement under a name, with whatever is sent next. It must be logged in. */
    void prepare(String name, String sql) {
        Check.notNull(connection, "a connection").socket.send(message('P', name + "\0" + sql + "\0\0\0"));
    }

    /** Sends transactions at once, each with its Sync. The callback gets one answer for each, in turn. */
    void pipeline(List<List<Call>> transactions, Consumer<Answer> callback) {
        Connection open = Check.notNull(connection, "a connection");
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (List<Call> transaction : transactions) {
            for (Call call : transaction) {
                StringBuilder bind = new StringBuilder("\0" + call.statement + "\0\0\0\0" + (char) call.values.size());
                call.values.forEach(value -> bind.append("\0\0\0" + (char) value.length() + value));
                out.writeBytes(message('B', bind + "\0\0"));
                out.writeBytes(message('E', "\0".repeat(5)));
            }
            out.writeBytes(message('S', ""));
        }
        open.request(out.toByteArray(), callback);
        open.furtherAnswers = transactions.size() - 1;
    }

    /** Ends a pipeline. Its answer keeps an error that has come earlier. */
    void sync(Consumer<Answer> callback) {
        Connection open = Check.notNull(connection, "a connection");
        Answer earlier = open.answer;
        open.request(message('S', ""), callback);
        open.answer = earlier;
    }

    void hangUp() {
        if (connection != null) {
            connection.socket.close();
            connection = null;
        }
    }

    private byte[] startup() {
        int timeout = home != null ? 0 : TIMEOUTS_MILLIS[sim.random().nextInt(TIMEOUTS_MILLIS.length)];
        byte[] fields = ("user\0" + user + "\0statement_timeout\0" + timeout + "\0\0").getBytes(UTF_8);
        return ByteBuffer.allocate(8 + fields.length)
                .putInt(8 + fields.length)
                .putInt(PROTOCOL_VERSION)
                .put(fields)
                .array();
    }

    private static List<String> values(ByteBuffer row) {
        List<String> values = new ArrayList<>();
        for (int left = row.getShort(); left > 0; left--) {
            byte[] value = new byte[Math.max(0, row.getInt())];
            row.get(value);
            values.add(new String(value, ISO_8859_1));
        }
        return values;
    }

    private static byte[] message(char type, String body) {
        byte[] bytes = body.getBytes(ISO_8859_1);
        return ByteBuffer.allocate(5 + bytes.length)
                .put((byte) type)
                .putInt(4 + bytes.length)
                .put(bytes)
                .array();
    }

    private final class Connection {
        private final SqlServer server;
        private final SqlSocket socket;
        private final ScramClient scram = ScramClient.builder()
                .advertisedMechanisms(List.of("SCRAM-SHA-256"))
                .username("*")
                .password(PASSWORD.toCharArray())
                .build();
        private @Nullable Consumer<Answer> waiting;
        private Answer answer = new Answer(null, "", null);
        private long requests;
        private int furtherAnswers;

        Connection(SqlServer server) {
            this.server = server;
            this.socket = new SqlSocket(server, bytes -> sim.after(Duration.ZERO, () -> receive(bytes)));
        }

        void request(byte[] message, Consumer<Answer> callback) {
            waiting = callback;
            rows.clear();
            answer = new Answer(null, "", null);
            socket.send(message);
            int patienceMillis =
                    home == null && sim.random().nextInt(3) == 0 ? sim.random().nextInt(1000) : longestMillis;
            watch(++requests, sim.elapsed().plusMillis(patienceMillis));
        }

        private void watch(long request, Duration deadline) {
            sim.after(WATCH_PERIOD, () -> {
                if (request != requests || waiting == null) {
                    return;
                }
                if (gateways.isRunning(server) && sim.elapsed().compareTo(deadline) < 0) {
                    watch(request, deadline);
                } else {
                    hangUp();
                    for (int left = furtherAnswers; left >= 0; left--) {
                        answer = new Answer(BROKEN, "", null);
                        finish();
                    }
                }
            });
        }

        private void receive(byte[] bytes) {
            heardAt.add(sim.elapsed());
            for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining() && equals(connection); ) {
                char type = (char) in.get();
                byte[] body = new byte[in.getInt() - Integer.BYTES];
                in.get(body);
                String text = new String(body, ISO_8859_1);
                switch (type) {
                    case 'R' -> authenticate(body[3], text.substring(4));
                    case 'D' -> {
                        rows.add(values(ByteBuffer.wrap(body)));
                        answer = new Answer(
                                null, "", body[2] < 0 ? null : rows.getLast().getFirst());
                    }
                    case 'E' -> {
                        int code = text.indexOf("\0C") + 2;
                        errors.add(text.substring(code, code + 5));
                        answer = new Answer(errors.getLast(), text.replace('\0', ' '), answer.value());
                    }
                    case 'N' -> notices.add(text.replace('\0', ' '));
                    case 'S' -> parameters.put(text.split("\0", -1)[0], text.split("\0", -1)[1]);
                    case 'Z' -> finish();
                    default -> {}
                }
            }
        }

        private void authenticate(int step, String challenge) {
            try {
                if (step == 10) {
                    String first = scram.clientFirstMessage().toString();
                    socket.send(message('p', "SCRAM-SHA-256\0\0\0\0" + (char) first.length() + first));
                } else if (step == 11) {
                    scram.serverFirstMessage(challenge);
                    socket.send(message('p', scram.clientFinalMessage().toString()));
                }
            } catch (ScramException e) {
                throw new AssertionError(e);
            }
        }

        private void finish() {
            Consumer<Answer> callback = Check.notNull(waiting, "a request");
            Answer given = answer;
            if (furtherAnswers > 0) {
                furtherAnswers--;
                answer = new Answer(null, "", null);
            } else {
                waiting = null;
            }
            assertThat(given.state()).as(given.message()).isNotEqualTo("XX000");
            callback.accept(given);
        }
    }
}
