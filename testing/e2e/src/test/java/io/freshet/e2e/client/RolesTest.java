package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyOut;

/** Roles are managed through one gateway, and used through the other. */
@Timeout(120)
class RolesTest {
    private static final String DENIED = "42501";
    private static final String PASSWORD = "päss word";
    private static Client admin;
    private static Client ana;

    @BeforeAll
    static void createRoles() throws SQLException {
        admin = Client.of(1);
        admin.run(
                "CREATE TABLE orders.pay (id integer PRIMARY KEY, amount integer)",
                "CREATE TABLE orders.notes (id integer PRIMARY KEY, note text)",
                "INSERT INTO orders.pay VALUES (1, 100)",
                "CREATE MATERIALIZED VIEW pay_total AS SELECT sum(amount) FROM orders.pay",
                "CREATE MATERIALIZED VIEW pay_secret AS SELECT * FROM orders.pay",
                "CREATE ROLE clerks; GRANT SELECT ON pay_total TO clerks",
                "CREATE USER ana PASSWORD '" + PASSWORD + "' IN ROLE clerks");
        ana = Client.as("ana", PASSWORD);
    }

    @AfterAll
    static void disconnect() throws SQLException {
        ana.close();
        admin.close();
    }

    private static Client newUser(String name, String grant) throws SQLException {
        admin.run("CREATE USER " + name + " PASSWORD '" + PASSWORD + "'; GRANT " + grant + " TO " + name);
        return Client.as(name, PASSWORD);
    }

    private static HttpResponse<String> get(String path) throws Exception {
        return HttpTest.send(HttpTest.request(path, "ana", PASSWORD));
    }

    @Test
    void aRoleSeesWhatItWasGrantedAndNothingElse() throws Exception {
        assertThat(ana.value("SELECT current_user, * FROM pay_total")).isEqualTo("ana|100");
        assertThat(ana.rows("SELECT name FROM freshet.views")).containsExactly("pay_total");
        assertThat(ana.rows("SELECT name FROM freshet.sources")).containsExactly("orders");

        assertThat(get("/views/pay_total").statusCode()).isEqualTo(200);
        assertThat(get("/views/pay_secret").statusCode()).isEqualTo(403);
        assertThat(get("/views/pay_secret/changes").statusCode()).isEqualTo(403);
        assertThat(get("/metrics").body()).contains("pay_total").doesNotContain("pay_secret", "shipments", "gateway_");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM pay_secret",
                "SELECT * FROM orders.pay",
                "SELECT no_such_column FROM pay_secret",
                "SELECT amount + true FROM orders.pay",
                "SELECT * FROM pay_secret LIMIT 0",
                "WITH unused AS (TABLE pay_secret) SELECT 1",
                "PREPARE p AS TABLE pay_secret",
                "CREATE INDEX ON pay_total (sum)",
                "ALTER TABLE orders.pay ADD COLUMN n integer",
                "CREATE OR REPLACE MATERIALIZED VIEW pay_total AS SELECT 1",
                "CREATE SOURCE p FROM POSTGRES (primary 'postgres://localhost:1/p', publication 'p')",
                "SELECT * FROM pay_total WHERE EXISTS (SELECT FROM pay_secret)",
                "COPY orders.pay TO STDOUT",
                "COPY orders.pay FROM STDIN",
                "COPY (SUBSCRIBE pay_secret) TO STDOUT",
                "DECLARE c CURSOR FOR SUBSCRIBE pay_secret",
                "SELECT * FROM freshet.changes('orders', 0, 1000000)",
                "INSERT INTO orders.pay VALUES (2, 0)",
                "UPDATE orders.pay SET amount = 0",
                "DELETE FROM orders.pay",
                "TRUNCATE orders.pay",
                "CREATE MATERIALIZED VIEW mine AS SELECT * FROM orders.pay",
                "DROP MATERIALIZED VIEW pay_total",
                "GRANT SELECT ON pay_secret TO ana",
                "ALTER ROLE ana SUPERUSER"
            })
    void everythingElseIsDenied(String statement) {
        assertThat(ana.error(statement)).isEqualTo(DENIED);
    }

    @Test
    void aWriteThatReadsNeedsSelectToo() throws SQLException {
        try (Client writer = newUser("wim", "INSERT, UPDATE ON orders.notes")) {
            writer.run("INSERT INTO orders.notes VALUES (1, 'a')", "UPDATE orders.notes SET note = 'b'");
            assertThat(writer.error("UPDATE orders.notes SET note = 'c' WHERE note = 'b'"))
                    .isEqualTo(DENIED);
            assertThat(writer.error("INSERT INTO orders.notes VALUES (2) RETURNING *"))
                    .isEqualTo(DENIED);
            assertThat(writer.error("INSERT INTO orders.notes SELECT 2, amount FROM orders.pay"))
                    .isEqualTo(DENIED);

            admin.run("GRANT SELECT ON orders.notes TO wim");
            assertThat(writer.rows("SELECT DISTINCT table_name FROM freshet.changes('orders', 0, 1000000)"))
                    .containsExactly("notes");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/metrics", "/console/state", "/console/view?name=pay_total"})
    void noPageNamesWhatWasNotGranted(String path) throws Exception {
        TestCluster.await("the page has the granted view", () -> body(path).contains("pay_total"));
        assertThat(body(path)).doesNotContain("pay_secret", "shipments", "notes", "controller-");
        assertThat(get("/console/view?name=pay_secret").statusCode()).isEqualTo(404);
    }

    private static String body(String path) {
        try {
            return get(path).body();
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void noCatalogNamesWhatWasNotGranted() throws SQLException {
        List<String> catalogs = ana.rows("""
                SELECT oid::regclass::text FROM pg_class WHERE oid < 16384 AND relname NOT IN ('pg_authid', 'pg_shadow', 'pg_stat_activity')
                UNION ALL VALUES ('freshet.views'), ('freshet.sources')""");
        assertThat(catalogs).hasSizeGreaterThan(200);
        assertThat(ana.error("TABLE pg_authid")).isEqualTo("42501");
        for (String catalog : catalogs) {
            assertThat(ana.value("TABLE " + catalog))
                    .as(catalog)
                    .doesNotContain(
                            "pay_secret",
                            "pay_pkey",
                            "shipments",
                            "notes",
                            "clerks",
                            TestCluster.shared().gateway(1).password());
        }
        assertThatThrownBy(() -> admin.run("TABLE notes")).hasMessageContaining("orders.notes");
        assertThatThrownBy(() -> ana.run("TABLE notes")).hasMessageNotContaining("orders");
    }

    @Test
    void anErrorShowsARowOnlyToThoseWhoMayReadIt() throws Exception {
        admin.run(
                "CREATE TABLE orders.diary (id integer PRIMARY KEY, entry text, n integer NOT NULL)",
                "INSERT INTO orders.diary VALUES (1, 'private', 0)",
                "CREATE MATERIALIZED VIEW diary_ratio AS SELECT length(entry) / n AS ratio FROM orders.diary");
        String update = "UPDATE orders.diary SET n = NULL";
        assertThatThrownBy(() -> admin.run(update)).hasMessageContaining("private");
        try (Client writer = newUser("ulf", "UPDATE ON orders.diary")) {
            admin.run("GRANT SELECT ON diary_ratio TO ulf");
            assertThatThrownBy(() -> writer.run(update))
                    .hasMessageContaining("not-null")
                    .hasMessageNotContaining("private");
            assertThatThrownBy(() -> writer.run("TABLE diary_ratio"))
                    .hasMessageContaining("division by zero")
                    .hasMessageNotContaining("private");
            assertThat(writer.value("TABLE freshet.views")).doesNotContain("private");
            assertThat(HttpTest.send(HttpTest.request("/views/diary_ratio", "ulf", PASSWORD))
                            .body())
                    .contains("division by zero")
                    .doesNotContain("private");
        }
    }

    @Test
    void aRevokeEndsEventsAndCursorsToo() throws Exception {
        try (Client reader = newUser("eve", "SELECT ON pay_total");
                HttpClient http = HttpClient.newHttpClient()) {
            reader.run(
                    "DECLARE c CURSOR FOR SUBSCRIBE pay_total",
                    "FETCH 2 c",
                    "PREPARE p AS TABLE pay_total",
                    "EXECUTE p");
            Stream<String> events = http.send(
                            HttpTest.request("/views/pay_total/changes", "eve", PASSWORD)
                                    .build(),
                            HttpResponse.BodyHandlers.ofLines())
                    .body();
            admin.run("REVOKE SELECT ON pay_total FROM eve");
            assertThat(events.filter(line -> !line.isEmpty()).toList().getLast())
                    .contains(DENIED);
            TestCluster.await(
                    "the cursor ends", () -> reader.error("FETCH 1000 c").equals(DENIED));
            assertThat(reader.error("EXECUTE p")).isEqualTo(DENIED);
        }
    }

    @Test
    void aRevokeEndsASubscription() throws SQLException {
        try (Client reader = newUser("rex", "clerks")) {
            reader.run("SET freshet.progress_interval = '1h'");
            CopyOut stream = reader.driver().getCopyAPI().copyOut("COPY (SUBSCRIBE pay_total) TO STDOUT");
            stream.readFromCopy();
            stream.readFromCopy();
            admin.run("REVOKE clerks FROM rex");
            assertThatThrownBy(stream::readFromCopy).hasMessageContaining("permission denied");
            assertThat(reader.error("SELECT * FROM pay_total")).isEqualTo(DENIED);
        }
    }

    @Test
    void aSessionDoesNotInheritFromANewRoleOfItsName() throws SQLException {
        try (Client old = newUser("dee", "SELECT ON pay_total")) {
            admin.run("DROP ROLE dee", "CREATE ROLE dee SUPERUSER");
            TestCluster.await(
                    "the drop reaches the other gateway",
                    () -> old.error("TABLE pay_total").equals(DENIED));
            assertThat(old.error("TABLE pay_secret")).isEqualTo(DENIED);
            assertThatThrownBy(() -> Client.as("dee", PASSWORD)).hasMessageContaining("authentication failed");
        }
    }

    @Test
    void takesAVerifierThatTheClientDerived() throws SQLException {
        admin.run("CREATE USER vic");
        admin.driver().alterUserPassword("vic", "derived".toCharArray(), "scram-sha-256");
        try (Client vic = Client.as("vic", "derived")) {
            assertThat(vic.value("SELECT session_user")).isEqualTo("vic");
        }
    }

    @Test
    void refusesWhatWouldBreakTheRoles() {
        assertThat(admin.error("CREATE ROLE ana")).isEqualTo("42710");
        assertThat(admin.error("GRANT ana TO clerks")).isEqualTo("0LP01");
        assertThat(admin.error("DROP ROLE freshet")).isEqualTo("42939");
        assertThat(admin.error("GRANT SELECT ON pay_total TO nobody")).isEqualTo("42704");
        assertThat(admin.error("GRANT SELECT (id) ON orders.pay TO ana")).isEqualTo("0A000");
    }
}
