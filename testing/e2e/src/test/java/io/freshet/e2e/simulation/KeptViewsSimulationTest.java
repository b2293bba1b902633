package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an identical swap, a CASCADE has dropped "report" and "shown", to which a role had subscribed. */
class KeptViewsSimulationTest {
    private static final int KEPT_SECONDS = 20;
    private static final String REPORT =
            "CREATE MATERIALIZED VIEW IF NOT EXISTS report AS SELECT sum(n) AS n FROM model";
    private static final String SHOWN = "CREATE VIEW made AS TABLE report; ALTER TABLE made RENAME TO shown";
    private static final String GRANT = "; GRANT SELECT ON %s TO reader";

    private final Scenario scenario =
            new Scenario(1, 1, config -> config.withSetting("views.kept_seconds", KEPT_SECONDS));
    private final SqlGateways gateways;
    private final SqlClient client;
    private final SqlClient ofReport;
    private final SqlClient ofShown;
    private final long rows;

    KeptViewsSimulationTest() {
        scenario.loaded = false;
        gateways = new SqlGateways(scenario);
        client = SqlClient.patient(scenario.sim, gateways, "gateway-1");
        succeed("CREATE TABLE a.item (n int PRIMARY KEY, note text); INSERT INTO a.item VALUES (1)");
        succeed("CREATE USER reader PASSWORD '" + SqlClient.PASSWORD + "'; CREATE VIEW model AS SELECT n FROM a.item");
        succeed(REPORT + "; " + SHOWN + GRANT.formatted("report, shown"));
        succeed("CREATE INDEX by_n ON report (n); COMMENT ON MATERIALIZED VIEW report IS 'old'");
        rows = idOfRows();
        ofReport = subscribe("report");
        ofShown = subscribe("shown");
        succeed("""
                CREATE VIEW twin AS SELECT n FROM a.item; ALTER TABLE model RENAME TO backup; ALTER TABLE twin RENAME TO model""");
        succeed("DROP VIEW backup CASCADE");
    }

    @Test
    void identicalViewsAdoptTheRowsAndSubscribers() {
        succeed("INSERT INTO a.item VALUES (2)");
        scenario.sim.runFor(Duration.ofSeconds(5));
        succeed(REPORT + GRANT.formatted("report"));
        succeed(SHOWN + GRANT.formatted("shown"));
        scenario.sim.runFor(Duration.ofSeconds(KEPT_SECONDS + 5));

        assertThat(idOfRows()).isEqualTo(rows);
        assertThat(succeed("SELECT obj_description('report'::regclass, 'pg_class')"))
                .isNull();
        assertThat(succeed("SELECT count(*) FROM pg_class WHERE relname = 'by_n'"))
                .isEqualTo("0");
        for (SqlClient subscriber : List.of(ofReport, ofShown)) {
            assertThat(fetch(subscriber)).isNull();
            assertThat(changesOf(subscriber)).containsExactlyInAnyOrder("-1 1", "1 3");
        }
    }

    @Test
    void anAdoptedViewHasEveryEarlierCommit() {
        scenario.lagReplicas(Duration.ofSeconds(2));
        succeed("INSERT INTO a.item VALUES (2)");
        succeed(REPORT);

        assertThat(SqlClient.patient(scenario.sim, gateways, "gateway-2")
                        .run("TABLE report")
                        .value())
                .isEqualTo("3");
    }

    @Test
    void subscribersGetNoRowsOfADroppedViewAndEndWithIt() {
        succeed("INSERT INTO a.item VALUES (2)");
        scenario.sim.runFor(Duration.ofSeconds(2));
        ofReport.waiting(Duration.ofSeconds(2 * KEPT_SECONDS));

        String state = null;
        while (state == null) {
            state = fetch(ofReport);
            assertThat(changesOf(ofReport)).isEmpty();
        }
        assertThat(state).isEqualTo("42P01");
        assertThat(ofReport.notices).anyMatch(notice -> notice.contains("an identical CREATE"));
        assertThat(gateways.catalog().view(rows)).isEmpty();
    }

    @Test
    void aSubscriberNeedsAGrantOnTheNewView() {
        succeed("INSERT INTO a.item VALUES (2)");
        succeed(REPORT);

        assertThat(fetch(ofReport)).isEqualTo("42501");
    }

    @Test
    void anotherQueryStartsAfresh() {
        succeed(REPORT.replace("sum", "-sum") + GRANT.formatted("report"));

        assertThat(succeed("TABLE report")).isEqualTo("-1");
        assertThat(List.of(fetch(ofReport), fetch(ofShown))).containsExactly("72000", "42P01");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP VIEW model",
                "DROP TABLE a.item CASCADE",
                "ALTER TABLE a.item DROP note",
                "CREATE OR REPLACE VIEW model AS SELECT -n AS n FROM a.item",
                "CREATE TABLE a.other (n int PRIMARY KEY); CREATE VIEW report AS TABLE a.other"
            })
    void whatIsKeptStandsInTheWayOfNothing(String change) {
        succeed(change);

        assertThat(gateways.catalog().kept().all()).isEmpty();
        assertThat(fetch(ofShown)).isEqualTo("42P01");
    }

    @Test
    void onlyOneOfTwoTransactionsAdopts() {
        SqlClient other = SqlClient.patient(scenario.sim, gateways, "gateway-2");
        assertThat(other.run("BEGIN; " + REPORT + GRANT.formatted("report")).state())
                .isNull();
        succeed(REPORT + "; ALTER TABLE report RENAME TO mine");

        assertThat(other.run("COMMIT").state()).isEqualTo("40001");
        assertThat(succeed("SELECT has_table_privilege('reader', 'mine', 'select')"))
                .isEqualTo("f");
    }

    private long idOfRows() {
        return gateways.catalog().view("report").orElseThrow().id();
    }

    private SqlClient subscribe(String view) {
        SqlClient subscriber =
                SqlClient.patient(scenario.sim, gateways, "gateway-2").as("reader");
        assertThat(subscriber
                        .run("DECLARE c CURSOR FOR SUBSCRIBE %s; FETCH 2 FROM c".formatted(view))
                        .state())
                .isNull();
        return subscriber;
    }

    private static @Nullable String fetch(SqlClient subscriber) {
        return subscriber.run("FETCH 1000 FROM c").state();
    }

    /** The count and value of each row of its last answer, without the lines that only give a frontier. */
    private static List<String> changesOf(SqlClient subscriber) {
        return subscriber.rows.stream()
                .filter(line -> !line.get(1).equals("0"))
                .map(line -> line.get(1) + " " + line.get(2))
                .toList();
    }

    private @Nullable String succeed(String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }
}
