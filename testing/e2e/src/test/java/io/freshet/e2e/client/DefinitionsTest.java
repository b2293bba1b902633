package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schemas, owners, plain views, renaming and functions, through real drivers. */
class DefinitionsTest {
    private static final String PASSWORD = "a secret";

    @ParameterizedTest
    @ValueSource(strings = {"/definitions.sql", "/inlining.sql"})
    void aScriptGivesWhatPostgresGives(String file) throws SQLException, IOException {
        String script =
                new String(DefinitionsTest.class.getResourceAsStream(file).readAllBytes(), StandardCharsets.UTF_8);
        List<String> differences = new ArrayList<>();
        try (Client postgres = new Client(PostgresServer.shared().newDatabase());
                Client freshet = Client.of(1)) {
            postgres.run("CREATE SCHEMA orders");
            freshet.jdbc().setNetworkTimeout(Runnable::run, 120_000);
            for (String line :
                    script.lines().filter(line -> !line.startsWith("--")).toList()) {
                List<String> expected = postgres.outcome(line).stream().sorted().toList();
                List<String> got = freshet.outcome(line).stream().sorted().toList();
                if (!got.equals(expected)) {
                    differences.add(line + " gave " + got + ", not " + expected + "\n");
                }
            }
        }
        assertThat(differences).isEmpty();
    }

    @Test
    void aDriverLearnsWhichColumnAResultShows() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE TABLE orders.shown (gone int, id serial PRIMARY KEY)",
                    "ALTER TABLE orders.shown DROP gone");
            ResultSetMetaData about = client.jdbc()
                    .createStatement()
                    .executeQuery("SELECT id + 1, id FROM orders.shown")
                    .getMetaData();

            assertThat(List.of(about.getTableName(1), about.getTableName(2))).containsExactly("", "shown");
            assertThat(about.isAutoIncrement(2)).isTrue();
            client.run("DROP TABLE orders.shown");
        }
    }

    @Test
    void aTenantSeesItsOwnRowsByEveryRoute() throws Exception {
        try (Client admin = Client.of(1)) {
            admin.run(
                    "CREATE TABLE orders.tn (id int PRIMARY KEY, tenant text, kg int, hidden text)",
                    "INSERT INTO orders.tn VALUES (1, 'tn_ana', 10, '1'), (2, 'tn_bo', 20, '2')",
                    "CREATE USER tn_ana PASSWORD '" + PASSWORD + "'; ALTER ROLE tn_ana SET app.unit = 'kg'",
                    "CREATE SCHEMA tn; GRANT USAGE ON SCHEMA tn TO PUBLIC",
                    "CREATE MATERIALIZED VIEW tn.every AS SELECT id, tenant, kg, hidden::int FROM orders.tn",
                    "CREATE VIEW tn.mine AS SELECT kg, id FROM tn.every WHERE tenant = current_user",
                    "CREATE VIEW tn.worded AS SELECT kg || current_setting('app.unit') AS weight FROM tn.mine",
                    "CREATE VIEW tn.total AS SELECT sum(kg) FROM tn.mine",
                    "GRANT SELECT ON tn.mine, tn.worded, tn.total TO tn_ana");
            assertThat(admin.rows("SELECT name FROM freshet.views")).contains("tn.every");
            assertThat(get("/views/tn.mine").body()).contains("\"rows\":[{\"kg\":10,\"id\":1}]");
            assertThat(get("/views/tn.mine?id=2").body()).contains("\"rows\":[]");
            assertThat(get("/views/tn.worded?weight=10kg").body()).contains("\"rows\":[{\"weight\":\"10kg\"}]");
            assertThat(get("/views/tn.every").statusCode()).isEqualTo(403);
            assertThat(get("/views/tn.mine?tenant=tn_bo").statusCode()).isEqualTo(400);
            try (HttpClient http = HttpClient.newHttpClient();
                    Stream<String> events = http.send(
                                    HttpTest.request("/views/tn.worded/changes", "tn_ana", PASSWORD)
                                            .build(),
                                    HttpResponse.BodyHandlers.ofLines())
                            .body()) {
                assertThat(events.filter(line -> line.startsWith("data:"))
                                .findFirst()
                                .orElseThrow())
                        .endsWith("[{\"diff\":1,\"row\":{\"weight\":\"10kg\"}}]}");
            }
            try (Client ana = Client.as("tn_ana", PASSWORD)) {
                assertThat(ana.error("SET ROLE freshet")).isEqualTo("42501");
                assertThat(ana.rows("EXPLAIN SELECT * FROM tn.mine WHERE kg > 19"))
                        .isEqualTo(ana.rows("EXPLAIN SELECT * FROM tn.mine WHERE kg > 20"));
                assertThat(ana.error("DECLARE t CURSOR FOR SUBSCRIBE tn.total")).isEqualTo("0A000");
                ana.run("DECLARE c CURSOR FOR SUBSCRIBE tn.mine WHERE 100 / (kg - 20) <> 0");
                assertThat(changes(ana, 1)).containsExactly("1|10|1");
                for (String change : List.of("kg = 21 WHERE id = 2", "hidden = '7'", "kg = 11 WHERE id = 1")) {
                    admin.write("UPDATE orders.tn SET " + change);
                    admin.rows("TABLE tn.every");
                }
                assertThat(changes(ana, 2)).containsExactlyInAnyOrder("-1|10|1", "1|11|1");

                admin.write("UPDATE orders.tn SET hidden = 'bo only' WHERE id = 2");
                assertThatThrownBy(() -> admin.rows("TABLE tn.every")).hasMessageContaining("bo only");
                assertThatThrownBy(() -> ana.rows("TABLE tn.mine"))
                        .hasMessageContaining("fails on a row")
                        .hasMessageNotContaining("bo only");
                assertThatThrownBy(() -> changes(ana, 1))
                        .hasMessageContaining("fails on a row")
                        .hasMessageNotContaining("bo only");
                assertThat(get("/views/tn.mine").body())
                        .contains("fails on a row")
                        .doesNotContain("bo only");
            }
            admin.run("DROP SCHEMA tn CASCADE; DROP TABLE orders.tn; DROP USER tn_ana");
        }
    }

    @Test
    void nobodyReadsThroughAViewWhatItsOwnerMayNot() throws Exception {
        try (Client admin = Client.of(1)) {
            admin.run(
                    "CREATE TABLE orders.ow (id int PRIMARY KEY, note text)",
                    "INSERT INTO orders.ow VALUES (1, '1'), (2, 'hidden')",
                    "CREATE USER ow_dev PASSWORD '" + PASSWORD + "'; CREATE USER ow_fan PASSWORD '" + PASSWORD + "'",
                    "CREATE VIEW ow_first AS SELECT a.* FROM orders.ow a JOIN orders.ow b USING (id) WHERE b.note = '1'",
                    "CREATE SCHEMA ow AUTHORIZATION ow_dev; GRANT SELECT ON orders.ow, ow_first TO ow_dev");
            try (Client dev = Client.as("ow_dev", PASSWORD);
                    Client fan = Client.as("ow_fan", PASSWORD)) {
                dev.run(
                        "CREATE MATERIALIZED VIEW ow.copy AS SELECT id FROM orders.ow",
                                "CREATE MATERIALIZED VIEW ow.top AS SELECT max(id) FROM ow.copy",
                        "CREATE VIEW ow.plain AS TABLE ow.top",
                                "GRANT USAGE ON SCHEMA ow TO ow_fan; GRANT SELECT ON ALL TABLES IN SCHEMA ow TO ow_fan");
                fan.run("DECLARE c CURSOR FOR SUBSCRIBE ow.top");
                assertThat(changes(fan, 1)).containsExactly("1|2");

                dev.run("BEGIN", "CREATE MATERIALIZED VIEW ow.late AS TABLE orders.ow");
                admin.run("REVOKE SELECT ON orders.ow FROM ow_dev");
                assertThat(dev.error("COMMIT")).isEqualTo("40001");
                assertThatThrownBy(() -> changes(fan, 1)).hasMessageContaining("permission denied");
                for (String view : List.of("ow.copy", "ow.top", "ow.plain")) {
                    assertThat(List.of(
                                    fan.error("TABLE " + view),
                                    dev.error("TABLE " + view),
                                    dev.error("CREATE MATERIALIZED VIEW ow.again AS TABLE " + view)))
                            .containsOnly("42501");
                }
                dev.run("CREATE MATERIALIZED VIEW ow.probe AS SELECT id FROM ow_first WHERE note::int > 0");
                assertThat(dev.rows("TABLE ow.probe")).containsExactly("1");

                admin.run("GRANT SELECT ON orders.ow TO ow_dev");
                assertThat(fan.rows("TABLE ow.plain")).containsExactly("2");
            }
            admin.run("DROP SCHEMA ow CASCADE; DROP TABLE orders.ow CASCADE; DROP USER ow_dev, ow_fan");
        }
    }

    @Test
    void materializedViewsFollowWhatTheyInline() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE SCHEMA fl; SET search_path = fl",
                    "CREATE TABLE orders.fl (id int PRIMARY KEY)",
                    "INSERT INTO orders.fl VALUES (1), (2)",
                    "CREATE FUNCTION f(int) RETURNS int LANGUAGE sql RETURN $1 * 2",
                    "CREATE VIEW p AS SELECT f(id) FROM orders.fl",
                    "CREATE MATERIALIZED VIEW m AS SELECT sum(f) FROM p",
                    "CREATE MATERIALIZED VIEW top AS TABLE m",
                    "ALTER FUNCTION f RENAME TO g; ALTER VIEW p RENAME TO q; ALTER MATERIALIZED VIEW m RENAME TO n");
            client.run("CREATE OR REPLACE FUNCTION g(int) RETURNS int LANGUAGE sql RETURN $1 * 10");
            assertThat(client.value("TABLE top")).isEqualTo("30");
            client.run(
                    "CREATE OR REPLACE VIEW q AS SELECT g(id) AS f FROM orders.fl WHERE id > 1",
                    "INSERT INTO orders.fl VALUES (3)",
                    "REFRESH MATERIALIZED VIEW top");
            assertThat(client.value("TABLE top")).isEqualTo("50");

            assertThat(client.error("CREATE OR REPLACE VIEW q AS SELECT length(current_user) AS f"))
                    .isEqualTo("2BP01");
            assertThat(client.error("CREATE OR REPLACE VIEW q AS TABLE q")).isEqualTo("42P17");
            assertThat(client.error("CREATE OR REPLACE VIEW q AS SELECT sum::int AS f FROM top"))
                    .isIn("2BP01", "42P17");
            assertThat(client.error("CREATE OR REPLACE FUNCTION g(int) RETURNS int LANGUAGE sql RETURN g($1)"))
                    .isEqualTo("42P17");
            client.run("CREATE VIEW who AS SELECT current_user", "CREATE VIEW shown AS SELECT sum FROM top");
            assertThat(client.error("CREATE MATERIALIZED VIEW frozen AS TABLE who"))
                    .isEqualTo("0A000");
            assertThat(client.error("CREATE OR REPLACE MATERIALIZED VIEW top AS SELECT 1 AS other"))
                    .isEqualTo("2BP01");
            assertThat(client.error("ALTER ROLE freshet SET statement_timeout = 'soon'"))
                    .isEqualTo("22023");

            assertThat(TestCluster.shared().freshet("export").succeeded())
                    .contains("CREATE MATERIALIZED VIEW fl.n AS\nSELECT sum(f) FROM fl.q AS p;");
            assertThat(client.rows("SELECT statement FROM freshet.definitions")).contains("CREATE SCHEMA fl;");
            client.run("DROP SCHEMA fl CASCADE; DROP TABLE orders.fl");
        }
    }

    private static HttpResponse<String> get(String path) throws IOException, InterruptedException {
        return HttpTest.send(HttpTest.request(path, "tn_ana", PASSWORD));
    }

    /** The next changes of the cursor c, without their frontiers. */
    private static List<String> changes(Client client, int count) throws SQLException {
        List<String> changes = new ArrayList<>();
        for (int fetches = 0; changes.size() < count && fetches < 60; fetches++) {
            client.rows("FETCH 100 FROM c").stream()
                    .map(line -> line.substring(line.indexOf('|') + 1))
                    .filter(line -> !line.startsWith("0|"))
                    .forEach(changes::add);
        }
        return changes;
    }
}
