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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random DDL goes to Freshet and to PostgreSQL, which must agree on each error, and then on all names, owners, grants, comments, inputs and
 * rows. PostgreSQL's views are all plain, since its materialized ones are neither fresh nor replaceable.
 * {@code -Dmigrations.first=N -Dmigrations.seeds=M} runs other seeds, or more.
 */
class MigrationsSimulationTest {
    private static final int STEPS = 90;
    private static final List<String> MODELS = List.of("a", "b", "c", "d");

    private static final String NAMES =
            "SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relname ~ '^([a-d](_old|_new)?|aside)$'";

    private static final List<String> OF_EACH_VIEW = List.of(
            "SELECT sum(n) FROM %s",
            "SELECT has_table_privilege('reader', '%s', 'select')",
            "SELECT obj_description(oid, 'pg_class') FROM pg_class WHERE oid = '%s'::regclass",
            "SELECT relowner = 'builder'::regrole FROM pg_class WHERE oid = '%s'::regclass",
            """
            SELECT DISTINCT refobjid::regclass::text FROM pg_rewrite r JOIN pg_depend ON objid = r.oid
            WHERE classid = 'pg_rewrite'::regclass AND refobjid <> ev_class AND ev_class = '%s'::regclass""");

    private static LongStream seeds() {
        long first = Long.getLong("migrations.first", 1);
        return LongStream.range(first, first + Long.getLong("migrations.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void ddlMeansWhatItDoesInPostgres(long seed) throws SQLException {
        try (Connection connection = PostgresServer.shared().newDatabase();
                Statement postgres = connection.createStatement()) {
            new Migrations(seed, postgres).run();
        }
    }

    private static final class Migrations {
        private final Random random;
        private final Statement postgres;
        private final Scenario scenario;
        private final List<SqlClient> clients;
        private final Map<String, String> kinds = new HashMap<>();
        private final Map<String, String> queries = new HashMap<>();
        private final List<String> done = new ArrayList<>();
        private List<String> present = List.of();
        private int items = 1;

        Migrations(long seed, Statement postgres) {
            this.random = new Random(seed);
            this.postgres = postgres;
            // Under some seeds, what is kept expires between the statements.
            this.scenario =
                    new Scenario(seed, 1, config -> config.withSetting("views.kept_seconds", seed % 3 == 0 ? 2 : 300));
            scenario.loaded = false;
            SqlGateways gateways = new SqlGateways(scenario);
            this.clients = List.of(
                    SqlClient.patient(scenario.sim, gateways, "gateway-1"),
                    SqlClient.patient(scenario.sim, gateways, "gateway-2"));
            MODELS.forEach(model -> kinds.put(model, random.nextBoolean() ? "VIEW" : "MATERIALIZED VIEW"));
        }

        void run() throws SQLException {
            postgres.execute("CREATE SCHEMA a");
            for (String role : List.of("reader", "builder SUPERUSER")) {
                postgres.execute(
                        "DO $$ BEGIN CREATE ROLE %s; EXCEPTION WHEN duplicate_object THEN END $$".formatted(role));
            }
            assertThat(here("CREATE ROLE reader; CREATE ROLE builder SUPERUSER").state())
                    .isNull();
            both("CREATE TABLE a.item (n int PRIMARY KEY); INSERT INTO a.item VALUES (1)");
            for (int step = 0; step < STEPS; step++) {
                step(MODELS.get(random.nextInt(MODELS.size())));
                compare();
            }
        }

        private void step(String model) throws SQLException {
            if (!present.contains(model)) {
                if (random.nextInt(3) == 0) {
                    write();
                }
                both(creation(model, query(model)));
                return;
            }
            String kind = kinds.get(model);
            String old = model + "_old";
            String either = present.contains(old) && random.nextBoolean() ? old : model;
            switch (random.nextInt(16)) {
                case 0, 1, 2, 3, 4, 5 -> {
                    if (present.contains(old)) {
                        both(cascade(model));
                    } else {
                        swap(model);
                    }
                }
                case 6 -> both("CREATE OR REPLACE %s %s AS %s".formatted(kind, either, query(model)));
                case 7 -> both("DROP %s %s%s".formatted(kind, either, random.nextInt(4) == 0 ? " CASCADE" : ""));
                case 8, 9 -> both("GRANT SELECT ON %s TO reader".formatted(either));
                case 10 ->
                    both(
                            present.contains(old)
                                    ? "ALTER TABLE %s RENAME TO aside; ALTER TABLE %s RENAME TO %1$s; ALTER TABLE aside RENAME TO %2$s"
                                            .formatted(model, old)
                                    : "REVOKE SELECT ON %s FROM reader".formatted(model));
                case 11 -> both("COMMENT ON %s %s IS 'step %s'".formatted(kind, either, done.size()));
                case 12 -> both("ALTER TABLE %s OWNER TO builder".formatted(either));
                case 13 -> both(creation(model, "SELECT 0::numeric AS n"));
                case 14 -> disturb();
                default -> write();
            }
        }

        private String creation(String model, String query) {
            String kind = kinds.get(model);
            String grant = random.nextInt(4) == 0 ? "; GRANT SELECT ON %2$s_new TO reader" : "";
            return (switch (random.nextInt(3)) {
                        case 0 -> "CREATE %s %s AS %s";
                        case 1 -> "CREATE %s %s_new AS %s" + grant + "; ALTER TABLE %2$s_new RENAME TO %2$s";
                        default -> kind.equals("VIEW") ? "CREATE %s %s AS %s" : "CREATE %s IF NOT EXISTS %s AS %s";
                    })
                    .formatted(kind, model, query);
        }

        /** Drops the view that was put aside. The same transaction may make a later model again, and may be rolled back. */
        private String cascade(String model) {
            String drop = "DROP %s %s_old CASCADE".formatted(kinds.get(model), model);
            String later = MODELS.get(random.nextInt(MODELS.indexOf(model), MODELS.size()));
            if (later.equals(model) || !queries.containsKey(later) || random.nextBoolean()) {
                return drop;
            }
            String both = drop + "; " + creation(later, query(later));
            return random.nextInt(4) == 0 ? "BEGIN; " + both + "; ROLLBACK" : both;
        }

        private void swap(String model) throws SQLException {
            String kind = kinds.get(model);
            String create = "CREATE %s %s_new AS %s".formatted(kind, model, query(model));
            String renames = "ALTER TABLE %s RENAME TO %1$s_old; ALTER TABLE %1$s_new RENAME TO %1$s".formatted(model);
            if (random.nextInt(4) == 0) {
                both(create);
                both(renames);
            } else if (random.nextInt(4) == 0) {
                String last = random.nextBoolean()
                        ? "DROP %s %s_old CASCADE".formatted(kind, model)
                        : "CREATE OR REPLACE %s %s AS %s".formatted(kind, model, query(model));
                both(String.join("; ", create, renames, last));
                return;
            } else {
                both(create + "; " + renames);
            }
            if (random.nextInt(3) > 0) {
                both(cascade(model));
            }
        }

        /** Mostly the model's last query, if its input is there. A model reads only earlier ones. */
        private String query(String model) {
            List<String> inputs =
                    present.stream().filter(name -> name.compareTo(model) < 0).toList();
            String last = queries.get(model);
            if (last == null
                    || random.nextInt(6) == 0
                    || !(last.endsWith("a.item") || inputs.stream().anyMatch(input -> last.endsWith(" " + input)))) {
                String input = inputs.isEmpty() ? "a.item" : inputs.get(random.nextInt(inputs.size()));
                queries.put(model, "SELECT 10 * n::numeric + %s AS n FROM %s".formatted(random.nextInt(10), input));
            }
            return queries.getOrDefault(model, "");
        }

        /** It waits only for the views that exist. One that is made later must have the row without that. */
        private void write() throws SQLException {
            both("INSERT INTO a.item VALUES (%s)".formatted(++items));
            for (String view : present) {
                if (!"VIEW".equals(kinds.get(view.substring(0, 1)))) {
                    assertThat(here("REFRESH MATERIALIZED VIEW " + view).state())
                            .isNull();
                }
            }
        }

        private void disturb() {
            String node = random.nextBoolean() ? scenario.controllerLeader() : "worker-1";
            done.add("-- restart " + node);
            scenario.sim.node(node).kill();
            scenario.sim.node(node).restart();
            scenario.sim.runFor(Duration.ofSeconds(5));
        }

        private void both(String sql) throws SQLException {
            done.add(sql);
            String expected = null;
            try {
                postgres.execute(forPostgres(sql));
            } catch (SQLException e) {
                expected = e.getSQLState();
            }
            SqlClient client = clients.get(random.nextInt(clients.size()));
            SqlClient.Answer answer = client.run(sql);
            assertThat(answer.state())
                    .as("%s, after %s", answer.message(), done)
                    .isEqualTo(expected);
            if (expected != null && sql.startsWith("BEGIN")) {
                postgres.execute("ROLLBACK");
                assertThat(client.run("ROLLBACK").state()).isNull();
            }
            String names = there(NAMES);
            present = names == null ? List.of() : List.of(names.split(" ", -1));
        }

        /** Its plain views have no IF NOT EXISTS. */
        private static String forPostgres(String sql) {
            return sql.replace("MATERIALIZED ", "")
                    .replaceAll(
                            "CREATE VIEW IF NOT EXISTS ([^;]*)",
                            "DO 'BEGIN CREATE VIEW $1; EXCEPTION WHEN duplicate_table THEN END'");
        }

        private void compare() throws SQLException {
            compare(NAMES);
            for (String model : MODELS) {
                if (!present.contains(model)) {
                    assertThat(here("TABLE " + model).state())
                            .as("%s, after %s", model, done)
                            .isEqualTo("42P01");
                }
            }
            for (String view : present) {
                for (String query : OF_EACH_VIEW) {
                    compare(query.formatted(view));
                }
            }
        }

        private void compare(String sql) throws SQLException {
            SqlClient.Answer answer = here(sql);
            assertThat(answer.state())
                    .as("%s, after %s", answer.message(), done)
                    .isNull();
            assertThat(answer.value()).as("%s, after %s", sql, done).isEqualTo(there(sql));
        }

        private SqlClient.Answer here(String sql) {
            return clients.get(random.nextInt(clients.size())).run(sql);
        }

        private @Nullable String there(String query) throws SQLException {
            try (ResultSet rows = postgres.executeQuery(query)) {
                return rows.next() ? rows.getString(1) : null;
            }
        }
    }
}
