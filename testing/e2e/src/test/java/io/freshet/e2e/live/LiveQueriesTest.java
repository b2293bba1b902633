package io.freshet.e2e.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.e2e.TestCluster;
import io.freshet.e2e.live.LiveStream.Item;
import io.freshet.servers.PostgresCluster;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.assertj.core.api.ThrowableAssert;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** The forms, limits and errors of live queries, through SQL and HTTP. */
@Timeout(300)
class LiveQueriesTest {
    private static TestCluster cluster;

    private Connection jdbc;
    private String lastFrontier = "";

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(List.of("a"));
        cluster.psql(
                        "CREATE TABLE a.loads (id int PRIMARY KEY, desk int, late int)",
                        "CREATE TABLE a.desks (desk int PRIMARY KEY, who text)",
                        "CREATE MATERIALIZED VIEW board AS SELECT * FROM a.loads",
                        "CREATE VIEW mine AS SELECT id FROM board WHERE desk IN (SELECT desk FROM a.desks WHERE who = current_user)",
                        "CREATE VIEW worst AS SELECT id FROM board ORDER BY late DESC LIMIT 1")
                .succeeded();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void fill() throws SQLException {
        jdbc = cluster.connect(1);
        write("DELETE FROM a.loads; DELETE FROM a.desks; INSERT INTO a.desks VALUES (1, 'freshet');"
                + " INSERT INTO a.loads VALUES (1, 1, 10), (2, 1, 20), (3, 1, 30), (4, 2, 40)");
    }

    @AfterEach
    void disconnect() throws SQLException {
        jdbc.close();
    }

    @Test
    void aPageIsKeptUpToDateAndResumedOnlyWithItsOwnParameters() throws SQLException {
        declarePage("page", 1, null);
        List<String> first = changes("page");
        assertThat(first).containsExactly("1|3", "1|2");
        String frontier = lastFrontier;
        write("UPDATE a.loads SET late = 99 WHERE id = 1");
        assertThat(changes("page")).containsExactly("-1|2", "1|1");

        declarePage("again", 1, frontier);
        assertThat(changes("again")).containsExactly("-1|2", "1|1");
        assertThat(stateOf(() -> declarePage("other", 2, frontier))).isEqualTo("72000");
    }

    @Test
    void soIsAQueryThatOnlyFilters() throws SQLException {
        String declare = "DECLARE %s CURSOR FOR SUBSCRIBE (SELECT %s FROM board WHERE desk = %s) %s";
        run(declare.formatted("first", "id", 2, ""));
        assertThat(changes("first")).containsExactly("1|4");
        String after = "AFTER '" + lastFrontier + "'";
        write("INSERT INTO a.loads VALUES (5, 2, 0)");

        run(declare.formatted("again", "id", 2, after));
        assertThat(changes("again")).containsExactly("1|5");
        assertThat(stateOf(() -> run(declare.formatted("other", "id", 1, after))))
                .isEqualTo("72000");
        assertThat(stateOf(() -> run(declare.formatted("other", "late", 2, after))))
                .isEqualTo("72000");
    }

    @Test
    void httpComputesAndReadsValuesInTheRolesZone() throws Exception {
        write("CREATE TABLE a.due (id int PRIMARY KEY, eta timestamptz);"
                + " INSERT INTO a.due VALUES (1, '2025-03-04 02:00Z'), (2, '2025-03-05 02:00Z')");
        run("CREATE MATERIALIZED VIEW etas AS TABLE a.due");
        run("CREATE VIEW due AS SELECT * FROM etas WHERE eta::date = '2025-03-04';"
                + " CREATE USER ana PASSWORD 'x'; GRANT SELECT ON due, etas TO ana");
        run("ALTER ROLE ana SET TimeZone = 'America/Chicago'");
        String ana = "Basic " + Base64.getEncoder().encodeToString("ana:x".getBytes(UTF_8));

        for (String path : List.of("/views/due", "/views/etas?eta=2025-03-04%2020:00")) {
            HttpResponse<String> read = LiveStream.HTTP.send(
                    LiveStream.request(cluster, 1, path, ana).build(), HttpResponse.BodyHandlers.ofString());
            assertThat(read.body()).endsWith("[{\"id\":2,\"eta\":\"2025-03-05T02:00:00+00:00\"}]}\n");
        }
        try (LiveStream stream = new LiveStream(Map.of(
                "view", Item.of("SELECT * FROM due"),
                "value", Item.of("SELECT * FROM etas WHERE eta = $1", "2025-03-04 20:00")))) {
            var _ = stream.connect(cluster, 1, ana).next();
            assertThat(stream.rows("view"))
                    .containsExactly("2|2025-03-05T02:00:00+00:00")
                    .isEqualTo(stream.rows("value"));
        }
    }

    @Test
    void aTurnOfManyPiecesIsOneEvent() throws Exception {
        write("INSERT INTO a.loads SELECT g, 1, g FROM generate_series(5, 20000) g");
        try (LiveStream stream = new LiveStream(Map.of(
                "placed", Item.of("SELECT id FROM board ORDER BY id"),
                "keyed", Item.of("SELECT id FROM board ORDER BY id").by("id")))) {
            stream.connect(cluster, 1, LiveStream.passwordOf(cluster));
            while (stream.rows("keyed").size() < 20_000) {
                var _ = stream.nextChange();
            }
            write("DELETE FROM a.loads WHERE id % 4 = 0");
            var _ = stream.nextChange();

            assertThat(stream.rows("keyed"))
                    .isEqualTo(stream.rows("placed"))
                    .isEqualTo(IntStream.range(1, 20_000)
                            .filter(id -> id % 4 != 0)
                            .mapToObj(String::valueOf)
                            .toList());
        }
    }

    @Test
    void aPlainViewMayHaveASubqueryOrALimit() throws SQLException {
        run("DECLARE mine CURSOR FOR SUBSCRIBE mine WHERE id > 2; DECLARE worst CURSOR FOR SUBSCRIBE worst");
        assertThat(changes("mine")).containsExactly("1|3");
        assertThat(changes("worst")).containsExactly("1|4");
        write(
                "INSERT INTO a.desks VALUES (2, 'freshet'); DELETE FROM a.loads WHERE id = 3; INSERT INTO a.loads VALUES (0, 1, 50)");
        assertThat(changes("mine")).containsExactly("-1|3", "1|4");
        assertThat(changes("worst")).containsExactly("-1|4", "1|0");
    }

    @Test
    void anAlarmThatClearedWhileItsSubscriberWasAwayIsSentOnRequest() throws SQLException {
        String frontier = jdbc.unwrap(PGConnection.class).getParameterStatus("freshet.frontier");
        write("UPDATE a.loads SET late = 2000 WHERE id = 4");
        write("UPDATE a.loads SET late = 40 WHERE id = 4");
        run("SET freshet.every_step = on; SET freshet.frontier_on_rows = off");
        run("DECLARE alarm CURSOR FOR SUBSCRIBE board WHERE late > 1000 AFTER '" + frontier + "'");
        assertThat(line("alarm")).isEqualTo("null|1|4|2|2000");
        assertThat(line("alarm")).matches("a:\\d+\\|0\\|null\\|null\\|null");
        assertThat(line("alarm")).isEqualTo("null|-1|4|2|2000");
        assertThat(stateOf(() -> run("DECLARE c CURSOR FOR SUBSCRIBE worst"))).isEqualTo("0A000");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "SELECT count(*) FROM board; 0A000",
                "SELECT DISTINCT desk FROM board; 0A000",
                "SELECT * FROM board JOIN a.desks USING (desk); 0A000",
                "SELECT * FROM board LEFT JOIN a.desks USING (desk); 0A000",
                "SELECT * FROM worst WHERE id > 1; 0A000",
                "SELECT * FROM a.loads LIMIT 1; 0A000",
                "SELECT 1; 0A000",
                "SELECT id FROM board WHERE now() > to_timestamp(late) LIMIT 1; 0A000",
                "SELECT id FROM board WHERE desk = (SELECT max(desk) FROM a.desks); 0A000",
                "SELECT id FROM board WHERE id = (SELECT id FROM a.loads); 21000",
                "SELECT id FROM board ORDER BY 1 / (id - 4) LIMIT 1; 22012",
                "SELECT 1 / (id - 1) FROM board ORDER BY id LIMIT 1 OFFSET 1; 22012",
                "SELECT id FROM board LIMIT -1; 2201W",
                "SELECT id FROM board b WHERE EXISTS (SELECT FROM a.desks WHERE repeat(who, 1000000) = b.id::text); 54000"
            })
    void whatCannotBeKeptUpToDateIsRefused(String query, String state) {
        assertThat(stateOf(() -> run("DECLARE c CURSOR FOR SUBSCRIBE (" + query + "); FETCH 1 FROM c")))
                .isEqualTo(state);
    }

    @Test
    void aBigStepLeavesAPageExactAndATooBigAnswerIsRefused() throws SQLException {
        run(
                "DECLARE page CURSOR FOR SUBSCRIBE (SELECT id, 1 / (id - 5000) * 0 FROM board ORDER BY late DESC, id LIMIT 1)");
        assertThat(changes("page")).containsExactly("1|4|0");
        write("INSERT INTO a.loads SELECT i, 3, i FROM generate_series(100, 150000) i");
        assertThat(changes("page")).containsExactly("-1|4|0", "1|150000|0");
        for (String query : List.of(
                "TABLE board ORDER BY id",
                "TABLE board LIMIT 1 OFFSET 120000",
                "SELECT id FROM board WHERE id IN (SELECT id FROM a.loads WHERE id < 3000)")) {
            assertThat(stateOf(() -> run("DECLARE c CURSOR FOR SUBSCRIBE (" + query + "); FETCH 1 FROM c")))
                    .isEqualTo("54000");
            run("CLOSE ALL");
        }
        run(
                "DECLARE page CURSOR FOR SUBSCRIBE (SELECT id FROM board WHERE desk IN (SELECT desk FROM a.loads WHERE id = 100) ORDER BY late DESC LIMIT 1)");
        assertThat(changes("page")).containsExactly("1|150000");
        write("DELETE FROM a.loads WHERE id > 101");
        assertThat(changes("page")).containsExactly("-1|150000", "1|101");
    }

    @Test
    void aQueryEndsWhenWhatItReadsIsAlteredReplacedOrDropped() throws SQLException {
        run("CREATE TABLE a.keys (id int PRIMARY KEY); INSERT INTO a.keys VALUES (1)");
        run("CREATE MATERIALIZED VIEW copy AS SELECT * FROM a.loads");
        for (String change : List.of(
                "ALTER TABLE a.keys ADD note text>72000",
                "CREATE OR REPLACE MATERIALIZED VIEW copy AS SELECT * FROM a.loads WHERE id < 9>72000",
                "DROP TABLE a.keys>42P01")) {
            write("UPDATE a.loads SET late = late + 1");
            run("CLOSE ALL; DECLARE c CURSOR FOR SUBSCRIBE copy WHERE id IN (SELECT id FROM a.keys)");
            assertThat(changes("c")).hasSize(1);
            run(change.substring(0, change.lastIndexOf('>')));
            assertThat(stateOf(() -> changes("c"))).as(change).isEqualTo(change.substring(change.lastIndexOf('>') + 1));
        }
    }

    @Test
    void anEntitlementMayBeInPostgres() throws SQLException {
        try (PostgresCluster postgres = new PostgresCluster()) {
            postgres.createDatabase("hr");
            postgres.primary()
                    .execute(
                            "hr",
                            "CREATE TABLE staff (photo bytea, who text, desk int, PRIMARY KEY (who, desk))",
                            "INSERT INTO staff VALUES ('', 'ana', 2)");
            run(postgres.createSource("hr"));
            TestCluster.await(
                    "the table is followed",
                    () -> cluster.psql("TABLE hr.staff").status() == 0);
            String query =
                    "SUBSCRIBE (SELECT id FROM board WHERE desk IN (SELECT desk FROM hr.staff WHERE who = 'ana') ORDER BY id LIMIT 1)";
            run("DECLARE c CURSOR FOR " + query);
            assertThat(changes("c")).containsExactly("1|4");
            String frontier = lastFrontier;
            postgres.primary().execute("hr", "UPDATE staff SET desk = 1");
            assertThat(changes("c")).containsExactly("-1|4", "1|1");
            run("DECLARE again CURSOR FOR " + query + " AFTER '" + frontier + "'");
            assertThat(changes("again")).containsExactly("-1|4", "1|1");
            run("CLOSE ALL; RESET freshet.min_frontier");
            run("DROP SOURCE hr CASCADE");
        }
    }

    @Test
    void rowsComeAsPlacesOrAsKeyedPutsAndDeletes() throws Exception {
        String page = "SELECT id, late FROM board WHERE desk = ANY ($1) ORDER BY late DESC LIMIT $2";
        try (LiveStream stream = new LiveStream(Map.of(
                "placed",
                Item.of(page, List.of(1, 2), 2),
                "keyed \"",
                Item.of(page, "{1,2}", "2").by("id"),
                "quiet",
                Item.of("SELECT 1 FROM board WHERE id = $1", (Object) null)))) {
            stream.connect(cluster, 2, LiveStream.passwordOf(cluster)).next();
            write("UPDATE a.loads SET late = 45 WHERE id = 3; UPDATE a.loads SET late = 0 WHERE id = 4");
            assertThat(stream.nextChange().toString()).isEqualTo("""
                    {"keyed \\"":{"delete":[{"id":4}],"put":[{"id":3,"late":45},{"id":2,"late":20}],"at":[0,1]},\
                    "placed":{"remove":[0,1],"put":[{"id":3,"late":45},{"id":2,"late":20}],"at":[0,1]}}""");
        }
        try (LiveStream stream =
                new LiveStream(Map.of("q", Item.of("TABLE board").by("desk")))) {
            assertThat(stream.connect(cluster, 2, LiveStream.passwordOf(cluster))
                            .end())
                    .hasMessageStartingWith("200 21000");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', textBlock = """
            nonsense > 400 22023
            '' > 400 22023
            {"queries":{}} > 400 22023
            {"queries":{"q":{"sql":"TABLE board"}},"queries":{}} > 400 22023
            {"queries":{"q":{"sql":"TABLE board","param":[]}}} > 400 22023
            {"queries":{"q":{"sql":"TABLE board"}},"after":"a"} > 400 22023
            {"queries":{"q":{"sql":"TABLE board"}},"after":"a:1"} > 410 72000
            {"queries":{"q":{"sql":"TABLE board","params":[1]}}} > 400 22023 q
            {"queries":{"q":{"sql":"TABLE board LIMIT $1","params":["x"]}}} > 400 22P02 q
            {"queries":{"q":{"sql":"TABLE board","key":["x"]}}} > 400 42703 q
            {"queries":{"q":{"sql":"SELECT id, id FROM board"}}} > 400 42701 q
            {"queries":{"q":{"sql":"TABLE board; TABLE board"}}} > 400 42601 q
            {"queries":{"p":{"sql":"TABLE board"},"q":{"sql":"TABLE nothing"}}} > 404 42P01 q
            LONG > 413 54000
            """)
    void aBadRequestIsRefusedWithItsCause(String body, String refusal) throws Exception {
        HttpResponse<String> response = LiveStream.HTTP.send(
                LiveStream.request(cluster, 1, "/live", LiveStream.passwordOf(cluster))
                        .POST(HttpRequest.BodyPublishers.ofString(body.replace("LONG", " ".repeat(200_000))))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        JsonNode error = LiveStream.JSON.readTree(response.body());
        assertThat((response.statusCode() + " " + error.get("code").asText() + " "
                                + error.path("query").asText())
                        .strip())
                .isEqualTo(refusal);
    }

    private void declarePage(String name, int desk, @Nullable String after) throws SQLException {
        try (PreparedStatement declare = jdbc.prepareStatement("DECLARE " + name
                + " CURSOR FOR SUBSCRIBE (SELECT id FROM board WHERE desk = ? ORDER BY late DESC LIMIT ?) AFTER ?")) {
            declare.setInt(1, desk);
            declare.setInt(2, 2);
            declare.setString(3, after);
            declare.execute();
        }
    }

    /** The lines of the next frontier that changes a row, without the frontier. */
    private List<String> changes(String cursor) throws SQLException {
        List<String> lines = new ArrayList<>();
        while (true) {
            String[] line = line(cursor).split("\\|", 2);
            if (!line[1].startsWith("0|")) {
                lines.add(line[1]);
            } else if (!lines.isEmpty()) {
                lastFrontier = line[0];
                return lines;
            }
        }
    }

    private String line(String cursor) throws SQLException {
        try (Statement sql = jdbc.createStatement();
                ResultSet result = sql.executeQuery("FETCH 1 FROM " + cursor)) {
            assertThat(result.next()).isTrue();
            StringJoiner line = new StringJoiner("|");
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                line.add(result.getString(column));
            }
            return line.toString();
        }
    }

    /** Returns once the board has it. */
    private void write(String text) throws SQLException {
        run(text);
        run("SET freshet.min_frontier = '" + jdbc.unwrap(PGConnection.class).getParameterStatus("freshet.last_commit")
                + "'; TABLE board LIMIT 1");
    }

    private void run(String text) throws SQLException {
        try (Statement sql = jdbc.createStatement()) {
            sql.execute(text);
        }
    }

    private static String stateOf(ThrowableAssert.ThrowingCallable failing) {
        return Assertions.catchThrowableOfType(SQLException.class, failing).getSQLState();
    }
}
