package io.freshet.bench.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.bench.wire.Endpoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** The routes at one size. The table and its views are made for the purpose, and dropped at the end. */
public final class Routes {
    /** The source that the cluster must have. */
    public static final String SOURCE = "store_room";

    private static final String TABLE = SOURCE + ".parts";
    private static final int BINS = 100;
    private static final int SHORT_TURNS = 501;
    private static final int VISIBLE_TURNS = 51;
    private static final int LONG_TURNS = 3;
    private static final int COMMITS = 2000;
    private static final List<Integer> PIPELINES = List.of(1, 10, 50);
    private static final String RESTOCK = "UPDATE " + TABLE + " SET stock = stock + 1 WHERE id = ";

    private final Target target;
    private final Timings timings;
    private final int size;
    private final SplittableRandom random = new SplittableRandom();

    /** The cluster under test. */
    public interface Target {
        /** Gateway 1 or 2, whose HTTP port follows its SQL port. */
        Endpoint gateway(int number);

        /** Stops every node and starts them again. */
        void restart() throws IOException;
    }

    /** Routes over a table of {@code size} rows, which must be at least {@value #BINS}. */
    public Routes(Target target, Timings timings, int size) {
        this.target = target;
        this.timings = timings;
        this.size = size;
    }

    /** Times every route. A run that only warms the nodes up must leave out the restart. */
    public void run(boolean withRestart) throws SQLException {
        try (Connection sql = target.gateway(1).connect();
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            load(sql);
            write(sql);
            read(sql);
            time("first subscription, on the other gateway", 1, size, _ -> subscribe());
            time("a later subscription", LONG_TURNS, size, _ -> subscribe());
            time("HTTP point read", SHORT_TURNS, 1, _ -> objects(http, "/views/priced?id=" + anyId()) - 1);
            time("HTTP read of every row", LONG_TURNS, size, _ -> objects(http, "/views/priced") - 1);
            time("HTTP first event", LONG_TURNS, size, _ -> (objects(http, "/views/priced/changes") - 1) / 2);
        }
        if (withRestart) {
            time("restart, until a view has a new commit", 1, 1, _ -> restart());
        }
        try (Connection sql = target.gateway(1).connect()) {
            update(sql, "DROP TABLE " + TABLE + " CASCADE");
        }
    }

    private void load(Connection sql) throws SQLException {
        update(
                sql,
                "CREATE TABLE " + TABLE + " (id bigint PRIMARY KEY, bin integer NOT NULL, label text NOT NULL,"
                        + " price numeric(10, 2) NOT NULL, counted_at timestamp NOT NULL, stock integer NOT NULL)");
        byte[] csv = csv();
        time(
                "COPY in, CSV",
                1,
                size,
                _ -> copies(sql).copyIn("COPY " + TABLE + " FROM STDIN (FORMAT csv)", new ByteArrayInputStream(csv)));
        time("create an aggregate view, until read", 1, BINS, _ -> {
            update(
                    sql,
                    "CREATE MATERIALIZED VIEW bins AS SELECT bin, sum(price * stock) AS worth, max(counted_at)"
                            + " FROM " + TABLE + " GROUP BY bin");
            return query(sql, "SELECT * FROM bins");
        });
        time("create a view of every row, until read", 1, 1, _ -> {
            update(
                    sql,
                    "CREATE MATERIALIZED VIEW priced AS SELECT id, bin, label, price * stock AS worth, counted_at"
                            + " FROM " + TABLE);
            return query(sql, "SELECT * FROM priced WHERE id = " + anyId());
        });
    }

    private void write(Connection sql) {
        time("one-row commit", SHORT_TURNS, 1, _ -> restock(sql, anyId()));
        for (int pipeline : PIPELINES) {
            time(
                    "2,000 commits, in pipelines of " + pipeline,
                    1,
                    COMMITS,
                    _ -> OneSession.commit(target.gateway(1), RESTOCK + "$1", this::anyId, COMMITS, pipeline));
        }
        time("one-row commit, until a view has it", VISIBLE_TURNS, 1, _ -> commitAndSee(sql));
        time("UPDATE of every row", 1, size, _ -> update(sql, "UPDATE " + TABLE + " SET stock = stock + 1"));
        time("  and then until a view has it", 1, 1, _ -> see(sql, anyId()));
    }

    private void read(Connection sql) {
        time("point read of a view", SHORT_TURNS, 1, _ -> query(sql, "SELECT * FROM priced WHERE id = " + anyId()));
        time(
                "point read of a table",
                SHORT_TURNS,
                1,
                _ -> query(sql, "SELECT * FROM " + TABLE + " WHERE id = " + anyId()));
        time("ten rows of a view", VISIBLE_TURNS, 10, _ -> query(sql, "SELECT * FROM priced LIMIT 10"));
        time("top ten of a view", LONG_TURNS, 10, _ -> query(sql, "SELECT * FROM priced ORDER BY worth DESC LIMIT 10"));
        time(
                "one-off GROUP BY on a view",
                LONG_TURNS,
                BINS,
                _ -> query(sql, "SELECT bin, count(*) FROM priced GROUP BY bin"));
        time("read of every row of a view", LONG_TURNS, size, _ -> query(sql, "SELECT * FROM priced"));
        time("  sorted", LONG_TURNS, size, _ -> query(sql, "SELECT * FROM priced ORDER BY worth"));
        time(
                "COPY out of the table",
                LONG_TURNS,
                size,
                _ -> copies(sql).copyOut("COPY " + TABLE + " TO STDOUT", OutputStream.nullOutputStream()));
    }

    private void time(String route, int turns, long rows, Timings.Use use) {
        timings.time(route, size, turns, rows, use);
    }

    private long restart() throws IOException, SQLException {
        target.restart();
        try (Connection sql = target.gateway(1).connect()) {
            return commitAndSee(sql);
        }
    }

    private long commitAndSee(Connection sql) throws SQLException {
        int id = anyId();
        restock(sql, id);
        return see(sql, id);
    }

    private static long restock(Connection sql, int id) throws SQLException {
        return update(sql, RESTOCK + id);
    }

    private static long see(Connection sql, int id) throws SQLException {
        String commit = sql.unwrap(PGConnection.class).getParameterStatus("freshet.last_commit");
        update(sql, "SET freshet.min_frontier = '" + commit + "'");
        return query(sql, "SELECT * FROM priced WHERE id = " + id);
    }

    /** Counts the lines before the first one that closes a frontier. */
    private long subscribe() throws SQLException {
        try (Connection sql = target.gateway(2).connect()) {
            CopyOut lines = copies(sql).copyOut("COPY (SUBSCRIBE priced) TO STDOUT");
            long count = 0;
            while (!new String(lines.readFromCopy(), UTF_8).endsWith("\\N\n")) {
                count++;
            }
            return count;
        }
    }

    /** Counts the JSON objects in a response, as far as the first empty line. No value here holds a brace. */
    private long objects(HttpClient http, String path) throws IOException, InterruptedException {
        Endpoint gateway = target.gateway(1);
        byte[] credentials = (gateway.user() + ":" + gateway.password()).getBytes(UTF_8);
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + gateway.host() + ":" + (gateway.port() + 1) + path))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials))
                .build();
        long count = 0;
        try (InputStream body = http.send(request, BodyHandlers.ofInputStream()).body()) {
            byte[] piece = new byte[64 << 10];
            byte previous = 0;
            for (int length = body.read(piece); length >= 0; length = body.read(piece)) {
                for (int i = 0; i < length; previous = piece[i++]) {
                    if (piece[i] == '\n' && previous == '\n') {
                        return count;
                    }
                    count += piece[i] == '{' ? 1 : 0;
                }
            }
        }
        return count;
    }

    private byte[] csv() {
        LocalDateTime start = LocalDateTime.parse("2024-01-01T00:00:00");
        StringBuilder lines = new StringBuilder();
        for (int id = 0; id < size; id++) {
            lines.append(id).append(',').append(id % BINS);
            lines.append(",\"part ")
                    .append(Long.toString(random.nextLong(), 36))
                    .append(", boxed\",");
            lines.append(random.nextInt(1000))
                    .append('.')
                    .append(random.nextInt(10, 100))
                    .append(',');
            lines.append(start.plusSeconds(random.nextInt(30_000_000))).append(',');
            lines.append(random.nextInt(500)).append('\n');
        }
        return lines.toString().getBytes(UTF_8);
    }

    private int anyId() {
        return random.nextInt(size);
    }

    private static CopyManager copies(Connection sql) throws SQLException {
        return sql.unwrap(PGConnection.class).getCopyAPI();
    }

    private static long update(Connection sql, String text) throws SQLException {
        try (Statement statement = sql.createStatement()) {
            return statement.executeUpdate(text);
        }
    }

    private static long query(Connection sql, String text) throws SQLException {
        try (Statement statement = sql.createStatement();
                ResultSet rows = statement.executeQuery(text)) {
            long count = 0;
            while (rows.next()) {
                count++;
            }
            return count;
        }
    }
}
