package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No statement drops or undoes what it didn't name, though views are swapped for identical ones. {@code -Dswaps.first=N -Dswaps.seeds=M} runs
 * other seeds, or more.
 */
class SwapsSimulationTest {
    private static final int STEPS = 60;
    private static final List<String> MODELS = List.of("a", "b", "c", "d");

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

    private static LongStream seeds() {
        long first = Long.getLong("swaps.first", 1);
        return LongStream.range(first, first + Long.getLong("swaps.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyViewThatPostgresHasIsHereWithItsRowsGrantsAndInputs(long seed) throws SQLException {
        try (Connection connection = PostgresServer.shared().newDatabase();
                Statement postgres = connection.createStatement()) {
            new Migrations(new Random(seed), postgres).run();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GRANT SELECT ON report TO reader",
                "COMMENT ON MATERIALIZED VIEW report IS 'in use'",
                "CREATE INDEX ON report (n)",
                "CREATE VIEW total AS TABLE report",
                "CREATE OR REPLACE MATERIALIZED VIEW report AS SELECT n + 0 AS n FROM model"
            })
    void aSparedViewThatIsUsedAgainNoLongerGivesWay(String use) {
        defineReport();
        succeed(SWAP);
        succeed("DROP MATERIALIZED VIEW backup CASCADE");
        assertThat(client.notices).anyMatch(notice -> notice.contains("report is kept"));
        succeed(use);

        succeed("CREATE MATERIALIZED VIEW IF NOT EXISTS report AS SELECT -n AS n FROM model");
        assertThat(succeed("TABLE report")).isEqualTo("1");
        assertThat(client.run("CREATE VIEW report AS SELECT 1").state()).isEqualTo("42P07");
    }

    @Test
    void aGrantOnAWholeSchemaLeavesItsViewsSpared() {
        defineReport();
        succeed(SWAP);
        succeed("DROP MATERIALIZED VIEW backup CASCADE; GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader");

        succeed("CREATE MATERIALIZED VIEW IF NOT EXISTS report AS SELECT -n AS n FROM model");
        assertThat(succeed("TABLE report")).isEqualTo("-1");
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

    /** Random DDL on both servers. PostgreSQL's views are all plain, since its materialized ones are neither fresh nor replaceable. */
    private final class Migrations {
        private final Random random;
        private final Statement postgres;
        private final Map<String, String> kinds = new HashMap<>();
        private final Map<String, String> queries = new HashMap<>();
        private final List<String> done = new ArrayList<>();
        private List<String> present = List.of();

        Migrations(Random random, Statement postgres) {
            this.random = random;
            this.postgres = postgres;
            MODELS.forEach(model -> kinds.put(model, random.nextBoolean() ? "VIEW" : "MATERIALIZED VIEW"));
        }

        void run() throws SQLException {
            postgres.execute("""
                    CREATE SCHEMA a; CREATE TABLE a.item (n int PRIMARY KEY); INSERT INTO a.item VALUES (1);
                    DO $$ BEGIN CREATE ROLE reader; EXCEPTION WHEN duplicate_object THEN END $$""");
            for (int step = 0; step < STEPS; step++) {
                step(MODELS.get(random.nextInt(MODELS.size())));
                compare();
            }
        }

        private void step(String model) throws SQLException {
            String kind = kinds.get(model);
            String old = model + "_old";
            String either = present.contains(old) && random.nextBoolean() ? old : model;
            if (!present.contains(model)) {
                String query = query(model);
                switch (random.nextInt(3)) {
                    case 0 -> both("CREATE %s %s AS %s".formatted(kind, model, query));
                    case 1 ->
                        both("CREATE %s %s_new AS %s; ALTER TABLE %2$s_new RENAME TO %2$s"
                                .formatted(kind, model, query));
                    default ->
                        both("CREATE %s %s AS %s"
                                .formatted(kind.replace("D VIEW", "D VIEW IF NOT EXISTS"), model, query));
                }
                return;
            }
            switch (random.nextInt(10)) {
                case 0, 1, 2, 3 -> {
                    if (present.contains(old)) {
                        both("DROP %s %s CASCADE".formatted(kind, old));
                    } else {
                        swap(model, kind, old);
                    }
                }
                case 4 -> both("CREATE OR REPLACE %s %s AS %s".formatted(kind, either, query(model)));
                case 5 -> both("DROP %s %s%s".formatted(kind, either, random.nextInt(4) == 0 ? " CASCADE" : ""));
                case 6 -> both("GRANT SELECT ON %s TO reader".formatted(either));
                case 7 -> {
                    if (present.contains(old)) {
                        both(
                                "ALTER TABLE %s RENAME TO aside; ALTER TABLE %s RENAME TO %1$s; ALTER TABLE aside RENAME TO %2$s"
                                        .formatted(model, old));
                    } else {
                        both("REVOKE SELECT ON %s FROM reader".formatted(model));
                    }
                }
                default -> {
                    if (!kind.equals("VIEW")) {
                        both("CREATE MATERIALIZED VIEW IF NOT EXISTS %s AS SELECT 0::numeric AS n".formatted(model));
                    }
                }
            }
        }

        private void swap(String model, String kind, String old) throws SQLException {
            String create = "CREATE %s %s_new AS %s".formatted(kind, model, query(model));
            String renames = "ALTER TABLE %s RENAME TO %s; ALTER TABLE %1$s_new RENAME TO %1$s".formatted(model, old);
            String drop = "DROP %s %s CASCADE".formatted(kind, old);
            if (random.nextInt(4) == 0) {
                both(create);
                both(renames);
            } else if (random.nextInt(4) == 0) {
                both(String.join(
                        "; ",
                        create,
                        renames,
                        random.nextBoolean()
                                ? drop
                                : "CREATE OR REPLACE %s %s AS %s".formatted(kind, model, query(model))));
                return;
            } else {
                both(create + "; " + renames);
            }
            if (random.nextBoolean()) {
                both(drop);
            }
        }

        /** Mostly the model's last query, if its input is there. A model reads only earlier ones. */
        private String query(String model) {
            List<String> inputs =
                    present.stream().filter(name -> name.compareTo(model) < 0).toList();
            String last = queries.get(model);
            if (last == null
                    || random.nextInt(5) == 0
                    || !(last.endsWith("a.item") || inputs.stream().anyMatch(input -> last.endsWith(" " + input)))) {
                String input = inputs.isEmpty() ? "a.item" : inputs.get(random.nextInt(inputs.size()));
                queries.put(model, "SELECT 10 * n::numeric + %s AS n FROM %s".formatted(random.nextInt(10), input));
            }
            return queries.getOrDefault(model, "");
        }

        private void both(String sql) throws SQLException {
            done.add(sql);
            String expected = null;
            try {
                postgres.execute(sql.replace("MATERIALIZED ", "").replace("IF NOT EXISTS ", ""));
            } catch (SQLException e) {
                expected = sql.contains("IF NOT EXISTS") && "42P07".equals(e.getSQLState()) ? null : e.getSQLState();
            }
            SqlClient.Answer answer = client.run(sql);
            if (expected == null && "2BP01".equals(answer.state()) && hasSparedViews()) {
                answer = client.run(sql + " CASCADE");
            }
            assertThat(answer.state())
                    .as("%s, after %s", answer.message(), done)
                    .isEqualTo(expected);
            String names = there(
                    "SELECT string_agg(viewname, ' ' ORDER BY viewname) FROM pg_views WHERE schemaname = 'public'");
            present = names == null ? List.of() : List.of(names.split(" ", -1));
        }

        private boolean hasSparedViews() {
            return gateways.catalog().objectsIn("public").stream().anyMatch(view -> !present.contains(view.name()));
        }

        private void compare() throws SQLException {
            for (String view : present) {
                for (String query : List.of("TABLE %s", "SELECT has_table_privilege('reader', '%s', 'select')", """
                        SELECT DISTINCT refobjid::regclass::text FROM pg_rewrite r JOIN pg_depend ON objid = r.oid
                        WHERE classid = 'pg_rewrite'::regclass AND refobjid <> ev_class AND ev_class = '%s'::regclass""")) {
                    String sql = query.formatted(view);
                    assertThat(client.run(sql).value())
                            .as("%s, after %s", sql, done)
                            .isEqualTo(there(sql));
                }
            }
        }

        private @Nullable String there(String query) throws SQLException {
            try (ResultSet rows = postgres.executeQuery(query)) {
                return rows.next() ? rows.getString(1) : null;
            }
        }
    }
}
