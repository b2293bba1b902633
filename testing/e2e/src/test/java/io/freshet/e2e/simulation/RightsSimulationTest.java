package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No role reads or does more than it was granted, by the less direct routes. */
class RightsSimulationTest {
    private static final String DENIED = "42501";

    private final Scenario scenario = new Scenario(1);
    private final SqlClient admin;
    private final SqlClient ana;

    RightsSimulationTest() {
        scenario.loaded = false;
        SqlGateways gateways = new SqlGateways(scenario);
        admin = SqlClient.patient(scenario.sim, gateways, "gateway-1");
        ana = SqlClient.patient(scenario.sim, gateways, "gateway-1");
        succeed(admin, """
                CREATE TABLE a.pay (id int PRIMARY KEY, note text); INSERT INTO a.pay VALUES (1, '7');
                CREATE ROLE team; CREATE ROLE ana IN ROLE team; GRANT CREATE ON SCHEMA public TO ana""");
        succeed(ana, "SET ROLE ana");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s; REVOKE DELETE ON a.log FROM ana",
                "ALTER DEFAULT PRIVILEGES REVOKE DELETE ON TABLES FROM ana; %s"
            })
    void anOwnerCanLoseAPrivilegeAndGrantItselfThatAgain(String steps) {
        succeed(admin, "GRANT CREATE ON SCHEMA a TO ana");
        succeed(ana, steps.formatted("CREATE TABLE a.log (id int PRIMARY KEY)"));
        succeed(ana, "INSERT INTO a.log VALUES (1)");

        assertThat(ana.run("DELETE FROM a.log").state()).isEqualTo(DENIED);
        assertThat(
                        succeed(
                                ana,
                                "SELECT concat(has_table_privilege(oid, 'DELETE'), relacl) FROM pg_class WHERE relname = 'log'"))
                .isEqualTo("f{ana=arwDxtm/ana}");
        succeed(admin, "DELETE FROM a.log");
        succeed(ana, "GRANT DELETE ON a.log TO ana");
        succeed(ana, "DELETE FROM a.log");
    }

    @Test
    void anOwnersLossIsNoSuccessWhileAGatewayHasMissedIt() {
        succeed(admin, "ALTER TABLE a.pay OWNER TO ana");
        scenario.sim.network().isolate("gateway-2");

        assertThat(admin.run("REVOKE DELETE ON a.pay FROM ana").state()).isEqualTo("40003");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        f | REVOKE DELETE ON a.pay FROM freshet
        t | ALTER TABLE a.pay OWNER TO team; GRANT DELETE ON a.pay TO ana; REVOKE ALL ON a.pay FROM team; ALTER TABLE a.pay OWNER TO ana
        """)
    void aNewOwnerGetsWhatTheLastOneHad(String expected, String steps) {
        succeed(admin, steps + "; CREATE ROLE heir; ALTER TABLE a.pay OWNER TO heir");

        assertThat(succeed(admin, "SELECT has_table_privilege('heir', 'a.pay', 'DELETE')"))
                .isEqualTo(expected);
    }

    @Test
    void anOwnerStillFindsAViewThatItMayNotReadAndDropOwnedEndsItsDefaults() {
        succeed(
                ana,
                "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM ana; CREATE MATERIALIZED VIEW m AS SELECT 1");
        assertThat(succeed(ana, "SELECT count(*) FROM pg_class WHERE relname = 'm'"))
                .isEqualTo("1");

        succeed(admin, "DROP OWNED BY ana");
        assertThat(succeed(admin, "SELECT count(*) FROM pg_default_acl")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT pg_typeof((SELECT note FROM a.pay))::text", "WITH unused AS (TABLE a.pay) SELECT 1"})
    void aPlanThatWasKeptForAnotherRoleIsCheckedAgain(String query) {
        succeed(admin, query);

        assertThat(ana.run(query).state()).isEqualTo(DENIED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VIEW own AS TABLE a.pay | MATERIALIZED VIEW",
                "MATERIALIZED VIEW own AS TABLE a.pay | MATERIALIZED VIEW",
                "MATERIALIZED VIEW own AS TABLE a.pay | VIEW"
            })
    void aSuperusersViewShowsNothingThroughOneWhoseOwnerLostItsRights(String kinds) {
        String[] parts = kinds.split("\\|", 2);
        succeed(admin, "GRANT SELECT ON a.pay TO ana");
        succeed(ana, "CREATE " + parts[0]);
        succeed(admin, "CREATE " + parts[1] + " above AS TABLE own; GRANT SELECT ON above TO ana");
        assertThat(succeed(ana, "SELECT id FROM above")).isEqualTo("1");
        succeed(admin, "REVOKE SELECT ON a.pay FROM ana");

        assertThat(ana.run("SELECT id FROM above").state()).isEqualTo(DENIED);
        assertThat(succeed(admin, "SELECT id FROM above")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REVOKE SELECT ON pay FROM team", "CREATE ROLE nobody; ALTER VIEW own OWNER TO nobody"})
    void aSubscriptionEndsWhenAPlainViewsOwnerLosesItsRights(String loss) {
        succeed(admin, "CREATE MATERIALIZED VIEW pay AS TABLE a.pay; GRANT SELECT ON pay TO team");
        succeed(ana, "CREATE VIEW own AS TABLE pay; GRANT SELECT ON own TO team; CREATE VIEW above AS TABLE own");
        succeed(ana, "DECLARE c CURSOR FOR SUBSCRIBE above; FETCH 2 FROM c");
        succeed(admin, loss);

        assertThat(ana.run("FETCH 2 FROM c").state()).isEqualTo(DENIED);
    }

    @Test
    void aSubscribersNeedPassesFromADroppedTwinToTheViewThatWasKept() {
        succeed(admin, """
                CREATE MATERIALIZED VIEW pay AS TABLE a.pay; CREATE VIEW shown WITH (security_invoker) AS TABLE pay;
                GRANT SELECT ON pay, shown TO ana""");
        succeed(admin, """
                CREATE MATERIALIZED VIEW twin AS TABLE a.pay; GRANT SELECT ON twin TO ana;
                ALTER TABLE pay RENAME TO backup; ALTER TABLE twin RENAME TO pay""");
        succeed(ana, "DECLARE c CURSOR FOR SUBSCRIBE shown; FETCH 2 FROM c");
        succeed(admin, "DROP MATERIALIZED VIEW backup CASCADE");
        succeed(admin, "CREATE VIEW shown WITH (security_invoker) AS TABLE pay; GRANT SELECT ON shown TO ana");
        succeed(admin, "GRANT INSERT ON a.pay TO ana");
        succeed(ana, "FETCH 2 FROM c");

        succeed(admin, "REVOKE SELECT ON pay FROM ana");
        assertThat(ana.run("FETCH 2 FROM c").state()).isEqualTo(DENIED);
    }

    @Test
    void aViewIsGivenOnlyToARoleThatMayCreateInItsSchema() {
        succeed(ana, "CREATE VIEW own AS SELECT 1");
        assertThat(ana.run("ALTER VIEW own OWNER TO team").state()).isEqualTo(DENIED);

        succeed(admin, "GRANT CREATE ON SCHEMA public TO team");
        succeed(ana, "ALTER VIEW own OWNER TO team");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(id)", "ON CONSTRAINT pay_pkey"})
    void namingAConflictsKeyReadsIt(String target) {
        succeed(admin, "GRANT INSERT ON a.pay TO ana");
        succeed(ana, "INSERT INTO a.pay VALUES (1) ON CONFLICT DO NOTHING");

        assertThat(ana.run("INSERT INTO a.pay VALUES (1) ON CONFLICT " + target + " DO NOTHING")
                        .state())
                .isEqualTo(DENIED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE total", "TABLE own", "DECLARE c CURSOR FOR SUBSCRIBE total; FETCH 1 FROM c"})
    void aViewsErrorQuotesNoValueOfAHiddenTable(String read) {
        succeed(
                admin,
                "CREATE MATERIALIZED VIEW total AS SELECT sum(note::int) FROM a.pay; GRANT SELECT ON total TO ana");
        succeed(ana, "CREATE MATERIALIZED VIEW own AS TABLE total");
        succeed(admin, "INSERT INTO a.pay VALUES (2, 'secret')");
        assertThat(admin.run("REFRESH MATERIALIZED VIEW total").message()).contains("secret");
        assertThat(admin.run("REFRESH MATERIALIZED VIEW own").message()).contains("secret");

        SqlClient.Answer answer = ana.run(read);
        assertThat(answer.state()).isEqualTo("22P02");
        assertThat(answer.message()).doesNotContain("secret");
    }

    private static @Nullable String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }
}
