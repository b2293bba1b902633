package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.runtime.config.NodeSpec;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A member of {@code pg_monitor} sees how everything is doing, and no row or definition. */
class MonitorRoleTest {
    private static final String PASSWORD = "a long secret";

    private static Client admin;

    @BeforeAll
    static void createAView() throws SQLException {
        admin = Client.of(1);
        admin.run(
                "CREATE TABLE orders.bonus (id integer PRIMARY KEY, amount integer)",
                "CREATE MATERIALIZED VIEW big_bonus AS SELECT * FROM orders.bonus WHERE amount > 471100");
    }

    @AfterAll
    static void disconnect() throws SQLException {
        admin.close();
    }

    @Test
    void aMonitorSeesEveryStateButNoData() throws Exception {
        admin.run("CREATE USER scraper PASSWORD '" + PASSWORD + "' IN ROLE pg_monitor");
        try (Client scraper = Client.as("scraper", PASSWORD)) {
            assertThat(scraper.value("SELECT definition IS NULL FROM freshet.views WHERE name = 'big_bonus'"))
                    .isEqualTo("t");
            assertThat(admin.value("SELECT definition FROM freshet.views WHERE name = 'big_bonus'"))
                    .contains("471100");
            assertThat(scraper.rows("SELECT name FROM freshet.sources")).contains("orders", "shipments");
            assertThat(scraper.rows("SELECT name FROM freshet.nodes"))
                    .containsExactlyElementsOf(TestCluster.shared().config().nodes().stream()
                            .map(NodeSpec::name)
                            .toList());
            TestCluster.await("a leader of the controller is heard", () -> leadsTheController(scraper));
            for (String statement : new String[] {
                "TABLE big_bonus",
                "TABLE orders.bonus",
                "TABLE freshet.definitions",
                "EXPLAIN TABLE big_bonus",
                "SELECT * FROM freshet.changes('orders', 0, 10)",
                "GRANT pg_monitor TO scraper"
            }) {
                assertThat(scraper.error(statement)).as(statement).isEqualTo("42501");
            }
            assertThat(get("/metrics").body())
                    .contains("big_bonus", "freshet_node_up", "freshet_gateway_connections", "shipments");
            assertThat(get("/console/state").body())
                    .contains("big_bonus", "controller-1")
                    .doesNotContain("471100");
            assertThat(get("/console/view?name=big_bonus").statusCode()).isEqualTo(404);
            assertThat(get("/views/big_bonus").statusCode()).isEqualTo(403);
            assertThat(admin.rows("SELECT statement FROM freshet.definitions WHERE statement LIKE '%pg_monitor%'"))
                    .anyMatch(statement -> statement.startsWith("GRANT pg_monitor TO scraper"))
                    .noneMatch(statement -> statement.startsWith("CREATE"));

            admin.run("REVOKE pg_monitor FROM scraper");
            assertThat(scraper.error("TABLE freshet.nodes")).isEqualTo("42501");
            assertThat(scraper.rows("SELECT name FROM freshet.views")).isEmpty();
            assertThat(get("/metrics").body()).doesNotContain("big_bonus", "freshet_node_up");
        }
    }

    @Test
    void theRoleItselfCannotBeChanged() throws SQLException {
        admin.run("CREATE ROLE watchers IN ROLE pg_monitor");
        for (String statement : new String[] {
            "CREATE ROLE pg_monitor",
            "ALTER ROLE pg_monitor SUPERUSER",
            "DROP ROLE pg_monitor",
            "GRANT watchers TO pg_monitor"
        }) {
            assertThat(admin.error(statement)).as(statement).isEqualTo("42939");
        }
    }

    private static boolean leadsTheController(Client client) {
        try {
            return !client.rows("SELECT name FROM freshet.nodes WHERE role = 'controller' AND leader AND up")
                    .isEmpty();
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private static HttpResponse<String> get(String path) throws Exception {
        return HttpTest.send(HttpTest.request(path, "scraper", PASSWORD));
    }
}
