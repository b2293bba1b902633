package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.servers.Locales;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** A followed column means what it means upstream: by its type, its collation, and the client's time zone. */
class PostgresTypesTest {
    private static final Pattern REFUSED = Pattern.compile("(\\d\\w{4}) (.*)");

    private static String resource(String name) throws IOException {
        try (InputStream in = PostgresTypesTest.class.getResourceAsStream(name)) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }

    private static Following start(String name, boolean icu, String... settings) throws IOException {
        Following source = Following.inEnglish(name, Following.shared(2), icu);
        source.write(settings);
        source.write(resource("types-schema.sql"));
        source.awaitStandby();
        run(source.servers.createSource(name));
        return source;
    }

    @ParameterizedTest
    @CsvSource({"false, America/New_York, ja_JP", "true, Australia/Lord_Howe, de_DE"})
    void everyQueryGivesWhatPostgresGives(boolean icu, String zone, String currency) throws IOException, SQLException {
        String name = icu ? "icu" : "libc";
        String setZone = "SET TIME ZONE '" + zone + "'";
        SoftAssertions all = new SoftAssertions();
        try (Following source = start(
                        name,
                        icu,
                        "ALTER DATABASE " + name + " SET lc_monetary = '" + Locales.install(currency) + "'");
                Connection theirs = source.connect(source.primary);
                Connection ours = Following.freshet().connect(1)) {
            Following.rows(theirs, setZone);
            Following.rows(ours, setZone);
            List<String> queries = new ArrayList<>();
            for (String line : resource("types-queries.sql")
                    .lines()
                    .filter(line -> line.matches("\\w.*"))
                    .toList()) {
                Matcher refused = REFUSED.matcher(line);
                if (refused.matches()) {
                    all.assertThat(answer(ours, refused.group(2).replace("$", name)))
                            .as(line)
                            .singleElement()
                            .asString()
                            .startsWith(refused.group(1));
                } else {
                    queries.add(line);
                    all.assertThat(answer(ours, viewOf(name, queries.size(), line)))
                            .as(line)
                            .isEmpty();
                }
            }
            for (String change : List.of(
                    "SELECT",
                    "DELETE FROM t WHERE id % 3 = 0; SELECT setseed(0.1); CALL fill(151, 200);"
                            + "UPDATE t SET name = word(), p = urgency(), email = address() WHERE id % 4 = 0;"
                            + "UPDATE accounts SET login = lower(login); DELETE FROM hosts WHERE p = 'low'")) {
                source.write(change);
                Following.rows(
                        ours,
                        "SET statement_timeout = '2min'",
                        "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'");
                for (int i = 0; i < queries.size(); i++) {
                    String query = queries.get(i);
                    List<String> expected = Following.rows(theirs, query.replace("$", "public"));
                    all.assertThat(difference(answer(ours, "TABLE " + name + (i + 1)), expected))
                            .as("view of %s", query)
                            .isEmpty();
                    all.assertThat(difference(answer(ours, query.replace("$", name)), expected))
                            .as(query)
                            .isEmpty();
                }
            }
        }
        all.assertAll();
    }

    @Test
    void onlyAStatementThatReadsAFollowedDatabaseHasItsDefaultCollation() {
        String least = "SELECT min(e::text), min(doc #>> '{}') AS word, 'a' < 'B' AS less FROM $.t";
        try (Following source = Following.inEnglish("textless", Following.shared(0), true)) {
            source.write(
                    "CREATE TYPE e AS ENUM ('Z', 'a'); CREATE TABLE t (e e PRIMARY KEY, doc json)",
                    "CREATE TABLE empty (); ALTER TABLE empty REPLICA IDENTITY FULL",
                    "INSERT INTO t VALUES ('Z', '\"Z\"'), ('a', '\"a\"')");
            Following.run(source.servers.createSource("textless"));
            source.createView("textless_v", least);
            assertThat(source.read("TABLE textless_v")).containsExactly("a|a|t");
            source.assertSame("textless_v", least);
            assertThat(Following.run("SELECT 'a' < 'B'")).containsExactly("f");
            source.awaitStatus("left_out", "has no column");
        }
    }

    @Test
    void theNameOfAnObjectThatCanBeRenamedIsRefused() {
        try (Following source = Following.start(
                "named",
                Following.shared(0),
                "CREATE TYPE place AS (x int, y int); CREATE TYPE link AS (at place, tables regclass[])",
                "CREATE TABLE t (id int PRIMARY KEY, language regconfig, target regclass, targets regclass[], owner regrole, at place, link link, links link[])",
                "INSERT INTO t VALUES (1, 'english', 't', '{t}', 'freshet', '(1,2)', '(,{t})', ARRAY['(,{t})'::link])")) {
            assertThat(source.read("SELECT at FROM named.t")).containsExactly("(1,2)");
            assertThat(source.read("SELECT language FROM named.t")).containsExactly("english");
            for (String column : List.of("target", "targets", "owner", "link", "links")) {
                assertThatThrownBy(() -> source.read("SELECT " + column + " FROM named.t"))
                        .hasMessageContainingAll("0A000", "can be renamed");
            }
        }
    }

    @Test
    void labelsAndCollationsChangeUnderViewsThatKeepTheirZone() throws IOException {
        String urgent = "SELECT id, p, at::date AS day FROM $.t WHERE p >= 'medium'";
        String named = "SELECT id FROM $.t WHERE role <> 'ADMIN'";
        String first = "SELECT min(code) FROM $.t";
        try (Following source = start("changing", false, "ALTER DATABASE changing SET timezone = 'Asia/Tokyo'")) {
            run("SET TIME ZONE 'Asia/Tokyo'", "CREATE MATERIALIZED VIEW urgent AS " + urgent.replace("$", "changing"));
            source.createView("above", "SELECT max(p) FROM urgent WHERE p < 'urgent'");
            source.createView("named", named);
            source.createView("first", first);
            String inTokyo = urgent.replace("at::date", "(at AT TIME ZONE 'Asia/Tokyo')::date");
            source.assertSame("urgent", inTokyo);

            source.write(
                    "ALTER TYPE priority ADD VALUE 'higher' AFTER 'high'",
                    "UPDATE t SET p = 'higher' WHERE id % 5 = 0");
            source.assertSame("urgent", inTokyo);
            assertThat(source.read("TABLE above")).containsExactly("higher");
            source.write("ALTER TYPE priority RENAME VALUE 'higher' TO 'grave'");
            source.assertSame("urgent", inTokyo);
            assertThat(source.read("TABLE above")).containsExactly("grave");

            source.write("ALTER TYPE \"Role\" RENAME VALUE 'ADMIN' TO 'ROOT'");
            source.assertSame("named", named.replace("ADMIN", "ROOT"));

            source.write(
                    "DELETE FROM t WHERE code !~ '^[aZ]'", "ALTER TABLE t ALTER code TYPE text COLLATE \"default\"");
            source.assertSame("first", first);
        }
    }

    @Test
    void clientsFindFilterAndReadEachType() throws IOException, InterruptedException, SQLException {
        try (Following source = start("served", false);
                Connection ours = Following.freshet().connect(1);
                Connection theirs = source.connect(source.primary)) {
            source.createView("served", "SELECT * FROM $.t");
            source.assertSame("served", "TABLE t");
            List<String> conditions = List.of(
                    "email = 'ANN@x.com'",
                    "login = 'ÉVA@X.COM'",
                    "p = 'high'",
                    "amounts = '[1,2)'",
                    "ip = '::1'",
                    "name >= 'm' AND name < 'p'",
                    "name COLLATE \"C\" < 'a'",
                    "p > 'medium'",
                    "email > 'B'",
                    "price < '0'",
                    "span < '[5,6)'",
                    "ip > '10.0.0.0'");
            for (boolean indexed : List.of(false, true)) {
                for (String condition : conditions) {
                    String column = condition.substring(0, condition.indexOf(' '));
                    if (indexed) {
                        run("CREATE INDEX ON served (" + column + ")");
                    }
                    String query = "SELECT id FROM % WHERE " + condition + " ORDER BY " + column + " DESC, id LIMIT 12";
                    assertThat(Following.rows(ours, query.replace("%", "served")))
                            .as(query)
                            .isNotEmpty()
                            .isEqualTo(Following.rows(theirs, query.replace("%", "t")));
                }
            }
            assertThat(
                            binary(
                                    ours,
                                    "SELECT email, login, p, price, ip, net, span, amounts, stay, days FROM served ORDER BY id"))
                    .isEqualTo(binary(
                            theirs,
                            "SELECT email, login, p, price, ip, net, span, amounts, stay, days FROM t ORDER BY id"));
            assertThat(http("served?email=ANN@x.com&p=high").get("rows").findValuesAsText("id"))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(
                            Following.rows(theirs, "SELECT id FROM t WHERE email = 'ANN@x.com' AND p = 'high'"));
            assertThat(http("served?mac=08:00:2b:01:02:03").toString()).contains("0A000", "::text");
            assertFeedFollowsItsFilter(source, ours);
            assertThat(Following.rows(
                            ours,
                            "PREPARE q(priority) AS SELECT $1 > 'low', $2::\"Role\"",
                            "EXECUTE q('high', 'USER')"))
                    .containsExactly("t|USER");
            String catalog = """
         SELECT attname, format_type(atttypid, atttypmod), typtype, typcategory,
                (SELECT array_agg(enumlabel ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid),
                (SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid)
         FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
         WHERE attrelid = '%s'::regclass AND attname IN ('login', 'p', 'ps', 'role', 'price', 'ip', 'stay')""";
            assertThat(Following.rows(ours, catalog.formatted("served")))
                    .isEqualTo(Following.rows(theirs, catalog.formatted("t")));
            assertThat(Following.freshet().psql("\\d served").succeeded())
                    .contains("email|text|caseless", "role|\"Role\"");
        }
    }

    @Test
    void twoSourcesEnumsOfOneNameAreListedEachWithItsOwnLabels() {
        String schema = "CREATE TYPE twin AS ENUM (%s); CREATE TABLE t (id int PRIMARY KEY, s twin, many twin[])";
        String listing = """
                SELECT format_type(atttypid, atttypmod), array_agg(enumlabel ORDER BY enumsortorder)
                FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_enum ON enumtypid IN (t.oid, typelem)
                WHERE attrelid = '%s'::regclass GROUP BY 1""";
        try (Following _ = Following.start("sold", Following.shared(0), schema.formatted("'new', 'paid'"));
                Following trucks = Following.start("trucks", Following.shared(0), schema.formatted("'idle'"))) {
            trucks.createView("trucks_v", "SELECT s FROM $.t");
            assertThat(Following.run(listing.formatted("sold.t")))
                    .containsExactly("twin[]|{new,paid}", "twin|{new,paid}");
            assertThat(Following.run(listing.formatted("trucks.t")))
                    .containsExactly("trucks.twin[]|{idle}", "trucks.twin|{idle}");
            assertThat(Following.run(listing.formatted("trucks_v"))).containsExactly("trucks.twin|{idle}");
        }
    }

    @Test
    void resultsAndParametersHaveTheTypeOfTheirOwnSourcesEnum() throws SQLException {
        String schema = "CREATE TYPE alias AS ENUM (%s); CREATE TABLE t (id int PRIMARY KEY, s alias, many alias[])";
        try (Following _ = Following.start("bought", Following.shared(0), schema.formatted("'new', 'paid'"));
                Following _ = Following.start("vans", Following.shared(0), schema.formatted("'idle'"));
                Connection session = Following.freshet().connect(1);
                PreparedStatement query =
                        session.prepareStatement("SELECT b.s, v.s, v.many FROM bought.t b, vans.t v");
                PreparedStatement filtered = session.prepareStatement(
                        "SELECT FROM bought.t b, vans.t v WHERE b.s = ? AND v.s = ? AND v.many = ?")) {
            ParameterMetaData parameters = filtered.getParameterMetaData();
            assertThat(parameters.getParameterTypeName(1)).isEqualTo("alias");
            assertThat(parameters.getParameterTypeName(2)).isEqualTo("\"vans\".\"alias\"");
            assertThat(parameters.getParameterTypeName(3)).isEqualTo("\"vans\".\"_alias\"");
            // The driver now declares those, and checks that they come back.
            assertThat(filtered.getParameterMetaData().getParameterTypeName(2)).isEqualTo("\"vans\".\"alias\"");

            ResultSetMetaData columns = query.executeQuery().getMetaData();
            assertThat(columns.getColumnTypeName(1)).isEqualTo("alias");
            assertThat(columns.getColumnTypeName(2)).isEqualTo("\"vans\".\"alias\"");
            assertThat(columns.getColumnTypeName(3)).isEqualTo("\"vans\".\"_alias\"");
        }
    }

    private static void assertFeedFollowsItsFilter(Following source, Connection ours) throws SQLException {
        Following.rows(
                ours,
                "BEGIN",
                "DECLARE feed CURSOR FOR SUBSCRIBE served WHERE email = 'NEW@x.com' AND login = 'new@X.com' AND p = 'low'");
        assertThat(Following.rows(ours, "FETCH 1 FROM feed"))
                .singleElement()
                .asString()
                .contains("|0|");
        source.write(
                "INSERT INTO t (id, email, login, p) VALUES (900, 'new@X.COM', 'NEW@x.com', 'low'), (901, 'néw@x.com', 'new@x.com', 'low')");
        String line;
        do {
            line = Following.rows(ours, "FETCH 1 FROM feed").getFirst();
        } while (line.contains("|0|"));
        assertThat(line).contains("|1|900|");
        assertThat(Following.rows(ours, "FETCH 1 FROM feed"))
                .singleElement()
                .asString()
                .contains("|0|");
        Following.rows(ours, "COMMIT");
    }

    private static byte[] binary(Connection connection, String query) throws IOException, SQLException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)", out);
        return out.toByteArray();
    }

    private static JsonNode http(String path) throws IOException, InterruptedException {
        String login = URI.create(Following.freshet().url()).getUserInfo();
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:"
                        + Following.freshet().config().node("gateway-1").httpPort() + "/views/" + path))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return new ObjectMapper()
                    .readTree(client.send(request, HttpResponse.BodyHandlers.ofString())
                            .body());
        }
    }

    /** A view's columns need names of their own, which these queries' lack. */
    private static String viewOf(String source, int number, String query) throws SQLException {
        String sql = query.replace("$", source);
        try (Connection connection = Following.freshet().connect(1);
                PreparedStatement described = connection.prepareStatement(sql)) {
            String columns = IntStream.range(0, described.getMetaData().getColumnCount())
                    .mapToObj(i -> "c" + i)
                    .collect(Collectors.joining(", "));
            return "CREATE MATERIALIZED VIEW " + source + number + " (" + columns + ") AS " + sql;
        } catch (SQLException _) {
            return sql;
        }
    }

    /** The rows, or else the error as the only one. */
    private static List<String> answer(Connection connection, String query) {
        try {
            return Following.rows(connection, query);
        } catch (SQLException e) {
            return List.of(e.getSQLState() + " " + e.getMessage());
        }
    }

    /** The first of the sorted rows that differ, as we have it and as PostgreSQL has it. */
    private static List<String> difference(List<String> ours, List<String> theirs) {
        int at = Arrays.mismatch(ours.toArray(), theirs.toArray());
        return at < 0
                ? List.of()
                : Stream.of(ours, theirs)
                        .map(rows -> at < rows.size() ? rows.get(at) : "no more rows")
                        .toList();
    }
}
