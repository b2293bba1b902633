package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No statement drops or undoes what it didn't name, though views are swapped for identical ones. {@link MigrationsSimulationTest} generates more. */
class SwapsSimulationTest {
    private static final String SWAP = """
            CREATE MATERIALIZED VIEW twin AS SELECT sum(n) AS n FROM a.item;
            ALTER TABLE model RENAME TO backup; ALTER TABLE twin RENAME TO model""";

    private final Scenario scenario = new Scenario(1);
    private final SqlGateways gateways;
    private final SqlClient client;

    SwapsSimulationTest() {
        scenario.loaded = false;
        gateways = new SqlGateways(scenario);
        client = SqlClient.patient(scenario.sim, gateways, "gateway-1");
        succeed("CREATE TABLE a.item (n int PRIMARY KEY); INSERT INTO a.item VALUES (1); CREATE ROLE reader");
    }

    @Test
    void aTwinFromAnEarlierTransactionKeepsTheSubscribers() {
        defineReport();
        SqlClient subscriber = SqlClient.patient(scenario.sim, gateways, "gateway-2");
        assertThat(subscriber
                        .run("DECLARE c CURSOR FOR SUBSCRIBE model; FETCH 2 FROM c")
                        .state())
                .isNull();
        List.of(SWAP.split(";", 2)).forEach(this::succeed);
        succeed("DROP MATERIALIZED VIEW backup CASCADE");
        succeed("INSERT INTO a.item VALUES (2)");

        succeed("REFRESH MATERIALIZED VIEW model");
        scenario.sim.runFor(Duration.ofSeconds(1));
        assertThat(subscriber.run("FETCH 100 FROM c").value()).isEqualTo(succeed("TABLE model; SHOW freshet.frontier"));
    }

    @Test
    void aRevocationBesideASwapIsNotUndone() {
        defineReport();
        succeed("GRANT SELECT ON model TO reader");
        succeed("BEGIN; " + SWAP);
        SqlClient other = SqlClient.patient(scenario.sim, gateways, "gateway-2");
        assertThat(other.run("REVOKE SELECT ON model FROM reader").state()).isNull();
        succeed("COMMIT");

        assertThat(succeed("SELECT has_table_privilege('reader', 'backup', 'select')"))
                .isEqualTo("f");
    }

    @Test
    void aReplacementThatWasBoundBeforeASwapConflicts() {
        defineReport();
        SqlClient other = SqlClient.patient(scenario.sim, gateways, "gateway-2");
        assertThat(other.run("BEGIN; CREATE OR REPLACE MATERIALIZED VIEW model AS SELECT -sum(n) AS n FROM a.item")
                        .state())
                .isNull();
        succeed(SWAP);

        assertThat(other.run("COMMIT").state()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"VIEW", "MATERIALIZED VIEW"})
    void aDependentsOwnerNeedsRightsOnlyOnTheViewThatItWasMadeOn(String kind) {
        defineReport();
        succeed("GRANT SELECT ON model TO reader; CREATE " + kind
                + " own AS TABLE model; ALTER TABLE own OWNER TO reader");
        succeed(SWAP);
        assertThat(succeed("SET ROLE reader; TABLE own")).isEqualTo("1");

        succeed("RESET ROLE; REVOKE SELECT ON backup FROM reader; GRANT SELECT ON model TO reader");
        assertThat(client.run("SET ROLE reader; TABLE own").state()).isEqualTo("42501");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE VIEW clock AS %s",
                "CREATE VIEW twin AS %s; ALTER VIEW clock RENAME TO backup; ALTER VIEW twin RENAME TO clock"
            })
    void theSameTextIsAnotherViewIfItFixesATime(String again) {
        String query = "SELECT 'now'::timestamptz AS at";
        succeed("CREATE VIEW clock AS " + query);
        String first = succeed("TABLE clock");
        succeed(again.formatted(query));

        assertThat(succeed("TABLE clock")).isNotEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource({
        "VIEW, VIEW",
        "VIEW, MATERIALIZED VIEW",
        "MATERIALIZED VIEW, VIEW",
        "MATERIALIZED VIEW, MATERIALIZED VIEW"
    })
    void aDependentReadsWithTheRightsOfTheOldViewsOwner(String kind, String dependent) {
        succeed("""
                CREATE %1$s model AS SELECT sum(n) AS n FROM a.item; CREATE %2$s report AS TABLE model; CREATE ROLE nobody;
                ALTER TABLE model OWNER TO reader; ALTER TABLE report OWNER TO reader""".formatted(kind, dependent));
        succeed(SWAP.replace("MATERIALIZED VIEW", kind));
        assertThat(client.run("SET LOCAL ROLE reader; TABLE report").state()).isEqualTo("42501");

        succeed("GRANT SELECT ON a.item TO reader; ALTER TABLE model OWNER TO nobody");
        assertThat(succeed("SET ROLE reader; TABLE report")).isEqualTo("1");
    }

    @Test
    void aFunctionsCallerNeedsRightsOnlyOnTheViewThatItWasMadeOn() {
        defineReport();
        succeed("GRANT SELECT ON model TO reader; CREATE FUNCTION f() RETURNS int8 RETURN (SELECT n FROM model)");
        succeed(SWAP);

        assertThat(succeed("SET ROLE reader; SELECT f()")).isEqualTo("1");
    }

    @Test
    void aDependentThatIsStatedAgainPassesToTheNewView() {
        defineReport();
        succeed("CREATE VIEW plain AS TABLE model");
        succeed(SWAP);
        succeed("CREATE OR REPLACE VIEW plain AS TABLE model");
        succeed("CREATE OR REPLACE MATERIALIZED VIEW model AS SELECT -sum(n) AS n FROM a.item");

        assertThat(succeed("SELECT plain.n || ' ' || report.n FROM plain, report"))
                .isEqualTo("-1 1");
    }

    @Test
    void oneTransactionDropsTheOldViewAndReplacesTheNew() {
        defineReport();
        succeed(SWAP);
        succeed("""
                BEGIN; DROP MATERIALIZED VIEW backup CASCADE;
                CREATE OR REPLACE MATERIALIZED VIEW model AS SELECT -sum(n) AS n FROM a.item; COMMIT""");

        assertThat(succeed("TABLE model")).isEqualTo("-1");
    }

    private void defineReport() {
        succeed(
                "CREATE MATERIALIZED VIEW model AS SELECT sum(n) AS n FROM a.item; CREATE MATERIALIZED VIEW report AS TABLE model");
    }

    private @Nullable String succeed(String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }
}
