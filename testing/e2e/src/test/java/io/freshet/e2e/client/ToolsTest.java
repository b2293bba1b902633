package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresPrograms;
import io.freshet.servers.PostgresServer;
import io.freshet.testkit.Tool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The tools that read a database's catalogs find in Freshet what they find in PostgreSQL. Their scripts are in {@code testing/clients}. */
@Timeout(300)
class ToolsTest {
    private static final Path SCRIPTS = Program.ROOT.resolve("testing/clients");

    private static TestCluster cluster;
    private static PostgresServer server;
    private static String postgres;

    @BeforeAll
    static void define() throws Exception {
        cluster = TestCluster.start(List.of("orders", "history"));
        server = PostgresServer.start();
        server.execute(
                "postgres",
                "CREATE ROLE freshet LOGIN SUPERUSER PASSWORD 'secret'",
                "CREATE DATABASE freshet OWNER freshet");
        postgres = "postgres://freshet:secret@127.0.0.1:" + server.port() + "/freshet";
        psql(postgres, "CREATE SCHEMA orders");
        for (String url : List.of(cluster.url(), postgres)) {
            psql(url, "\\i " + SCRIPTS.resolve("schema.sql"));
        }
    }

    @AfterEach
    void dropWhatPostgresLacks() {
        psql(cluster.url(), "DROP SCHEMA IF EXISTS models CASCADE");
        psql(
                cluster.url(),
                "DROP TABLE IF EXISTS history.flyway_schema_history; DROP MATERIALIZED VIEW IF EXISTS history.heavy");
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
        server.close();
    }

    private static String psql(String url, String command) {
        return Program.run(List.of(
                        PostgresPrograms.find("psql").toString(), url, "-XAq", "-v", "ON_ERROR_STOP=1", "-c", command))
                .succeeded();
    }

    private static String run(Tool tool, String script, String url) {
        return Program.run(List.of(tool.path(), SCRIPTS.resolve(script).toString(), url))
                .succeeded();
    }

    private static void assertSame(UnaryOperator<String> atUrl) {
        assertThat(atUrl.apply(cluster.url())).isNotEmpty().isEqualTo(atUrl.apply(postgres));
    }

    static Stream<String> queries() throws IOException {
        return Files.readAllLines(SCRIPTS.resolve("catalog-queries.sql")).stream()
                .filter(line -> !line.startsWith("--"));
    }

    @ParameterizedTest
    @MethodSource("queries")
    void psqlGetsPostgresAnswers(String query) {
        assertSame(url -> psql(url, query).replaceAll("\\d{5,}", "OID"));
    }

    @Test
    void everyDescribingCommandOfPsqlAnswers() {
        String commands =
                "d da dA dAc dAf dAo dAp db dc dconfig dC dd dD ddp dE des det deu dew df dF dFd dFp dFt dg di dl dL dm dn do dO dp dP"
                        + " drds drg dRp dRs ds dt dT du dv dx dX dy l z";
        for (String command : commands.split(" ", -1)) {
            String verbose = command + (command.matches("drds|drg|ddp|dd|dp|z|dX") ? "" : "+");
            for (String line : List.of(command, verbose + " *")) {
                assertThat(cluster.psql("\\" + line).err()).as(line).doesNotContain("ERROR");
            }
        }
    }

    @Test
    void everyRelationOfTheCatalogsCanBeRead() throws SQLException {
        try (Client client = new Client(cluster.connect(2))) {
            List<String> relations = client.rows("SELECT oid::regclass FROM pg_class WHERE oid < 16384");
            assertThat(relations).hasSizeGreaterThan(200);
            for (String relation : relations) {
                assertThat(client.error("SELECT to_json(r) FROM " + relation + " r"))
                        .as(relation)
                        .isEqualTo("no error");
            }
        }
    }

    @Test
    void asyncpg() {
        assertThat(run(Tool.CLIENTS_PYTHON, "with_asyncpg.py", cluster.url())).isEqualTo("ok");
    }

    @Test
    void sqlAlchemyAndPandas() {
        assertSame(url -> run(Tool.CLIENTS_PYTHON, "with_sqlalchemy.py", url));
    }

    @Test
    void typeOrm() {
        assertSame(url -> run(Tool.NODE, "with-typeorm.js", url));
    }

    @Test
    void knexMigrates() {
        assertSame(url -> run(Tool.NODE, "with-knex.js", url));
    }

    @Test
    void jdbcMetadata() throws Exception {
        try (Client ours = new Client(cluster.connect(2));
                Client theirs = new Client(DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:" + server.port() + "/freshet", "freshet", "secret"))) {
            assertThat(metadata(ours.jdbc().getMetaData()))
                    .isEqualTo(metadata(theirs.jdbc().getMetaData()));
        }
    }

    private static List<String> metadata(DatabaseMetaData meta) throws Exception {
        List<String> rows = new ArrayList<>();
        for (Callable<ResultSet> call : List.<Callable<ResultSet>>of(
                () -> meta.getTables(null, "orders", "%", null),
                () -> meta.getTables(null, "public", "load%", null),
                () -> meta.getColumns(null, "orders", "%s", "%"),
                () -> meta.getColumns(null, "team", "%", "%"),
                () -> meta.getPrimaryKeys(null, "orders", "stops"),
                () -> meta.getImportedKeys(null, "orders", "stops"),
                () -> meta.getBestRowIdentifier(null, "orders", "stops", 0, true),
                () -> meta.getTablePrivileges(null, "orders", "loads"),
                () -> meta.getColumnPrivileges(null, "orders", "loads", "kg"),
                () -> meta.getFunctions(null, "team", "%"),
                () -> meta.getFunctionColumns(null, "team", "%", "%"),
                () -> meta.getUDTs(null, "orders", "nothing", null))) {
            Client.rows(call.call()).forEach(row -> rows.add(row.replaceAll("\\d{5,}", "OID")));
        }
        return rows;
    }

    /** PostgreSQL rewrites each query as it loads it, so its dumps of the two can be compared whole. */
    @Test
    void pgDumpWritesWhatMakesTheSameInPostgres(@TempDir Path folder) throws IOException {
        psql(postgres, "CREATE DATABASE restored");
        String restored = postgres.replaceFirst("/freshet$", "/restored");
        psql(restored, "\\i " + Files.writeString(folder.resolve("dump.sql"), dump(cluster.url())));
        psql(restored, "REVOKE USAGE ON SCHEMA orders FROM PUBLIC");

        assertThat(dump(restored))
                .contains("CREATE MATERIALIZED VIEW public.load_totals")
                .isEqualTo(dump(postgres));
    }

    @Test
    void aDumpOfSerialKeysNumbersRowsInPostgres(@TempDir Path folder) throws IOException {
        psql(postgres, "CREATE DATABASE numbered");
        String numbered = postgres.replaceFirst("/freshet$", "/numbered");
        // Both sequences would be called a_b_c_seq.
        psql(
                cluster.url(),
                "CREATE TABLE orders.a (b_c serial PRIMARY KEY); CREATE TABLE orders.a_b (c bigserial PRIMARY KEY)");
        try {
            psql(numbered, "\\i " + Files.writeString(folder.resolve("dump.sql"), dump(cluster.url())));
        } finally {
            psql(cluster.url(), "DROP TABLE orders.a, orders.a_b");
        }

        for (String table : List.of("orders.a", "orders.a_b")) {
            assertThat(psql(numbered, "INSERT INTO " + table + " DEFAULT VALUES RETURNING *"))
                    .contains("\n1\n");
        }
    }

    private static String dump(String url) {
        return Program.run(List.of(
                        PostgresPrograms.find("pg_dump").toString(), "--schema-only", "--exclude-schema=history", url))
                .succeeded()
                .lines()
                .filter(line -> !line.matches("|--.*|\\\\.*|.* SCHEMA public .*"))
                .collect(Collectors.joining("\n"));
    }

    @Test
    void flywayMigratesOnceThoughTwoStartTogether(@TempDir Path folder) throws Exception {
        Files.writeString(
                folder.resolve("V1__heavy.sql"),
                "CREATE MATERIALIZED VIEW heavy AS SELECT id FROM orders.loads WHERE kg > 9;");
        Files.writeString(
                folder.resolve("V2__heavier.sql"),
                "CREATE OR REPLACE MATERIALIZED VIEW heavy AS SELECT id FROM orders.loads WHERE kg > 19;");
        List<CompletableFuture<Integer>> runs = Stream.of(1, 2)
                .map(cluster::gateway)
                .map(gateway -> CompletableFuture.supplyAsync(() -> Flyway.configure()
                        .dataSource("jdbc:postgresql://" + gateway + "/freshet", gateway.user(), gateway.password())
                        .defaultSchema("history")
                        .locations("filesystem:" + folder)
                        .load()
                        .migrate()
                        .migrationsExecuted))
                .toList();

        assertThat(runs.stream().mapToInt(CompletableFuture::join).sum()).isEqualTo(2);
        assertThat(cluster.psql(
                                "TABLE history.heavy",
                                "SELECT version FROM history.flyway_schema_history WHERE success ORDER BY 1")
                        .succeeded())
                .isEqualTo("2\n1\n2");
    }

    /** These are statements of the kinds that dbt sends for models that are views and materialized views. */
    @Test
    void unchangedModelsAreRebuiltWithoutAFillOrAWrongAnswer() throws Exception {
        try (Client builder = new Client(cluster.connect(1));
                Client reader = new Client(cluster.connect(2))) {
            builder.run("CREATE SCHEMA IF NOT EXISTS \"models\"");
            buildModels(builder, 9);
            String identity = "SELECT 'models.counted'::regclass::oid";
            String first = reader.value(identity);
            CompletableFuture<Void> rebuilt =
                    CompletableFuture.runAsync(() -> IntStream.range(0, 5).forEach(_ -> buildModels(builder, 9)));
            while (!rebuilt.isDone()) {
                assertThat(reader.value("SELECT id FROM models.staged WHERE id = 2"))
                        .isEqualTo("2");
                // As in PostgreSQL, the others are gone between the CASCADE and their turn.
                assertThat(reader.error(
                                "SELECT 1 / (counted.n = 2 AND shown.n = 2)::int FROM models.counted, models.shown"))
                        .matches("no error|42P01.*");
            }
            rebuilt.join();
            assertThat(reader.value(identity)).isEqualTo(first);
            assertThat(reader.value("TABLE models.shown")).isEqualTo("2");

            buildModels(builder, 9, "-count(*)");
            assertThat(reader.value("TABLE models.shown")).isEqualTo("-2");
            assertThat(builder.error("CREATE VIEW models.shown AS SELECT 1")).startsWith("42P07");
            for (int least : List.of(19, 0)) {
                buildModels(builder, least);
                assertThat(reader.value("TABLE models.shown")).isEqualTo(least == 0 ? "3" : "1");
            }
            assertThat(reader.rows("""
                    SELECT DISTINCT ev_class::regclass::text, refobjid::regclass::text FROM pg_rewrite r JOIN pg_depend ON objid = r.oid
                    WHERE classid = 'pg_rewrite'::regclass AND refobjid <> ev_class AND ev_class::regclass::text ~ '^models' ORDER BY 1"""))
                    .containsExactly(
                            "models.counted|models.staged",
                            "models.shown|models.counted",
                            "models.staged|orders.loads");
        }
    }

    private static void buildModels(Client builder, int leastKg) {
        buildModels(builder, leastKg, "count(*)");
    }

    /** Once the first has been dropped with CASCADE, dbt takes the others for gone. */
    private static void buildModels(Client builder, int leastKg, String count) {
        swapIn(builder, "staged", "SELECT id FROM orders.loads WHERE kg > " + leastKg, true);
        assertThat(builder.error("CREATE MATERIALIZED VIEW IF NOT EXISTS freshet.models.counted AS SELECT " + count
                        + " AS n FROM freshet.models.staged;" + " CREATE INDEX by_n ON models.counted (n)"))
                .isEqualTo("no error");
        swapIn(builder, "shown", "SELECT n FROM freshet.models.counted", false);
    }

    private static void swapIn(Client builder, String model, String query, boolean mayExist) {
        String statements = """
                BEGIN
                CREATE VIEW "freshet"."models"."%1$s_next" AS (%2$s)
                ALTER TABLE IF EXISTS "freshet"."models"."%1$s" RENAME TO "%1$s_last"
                ALTER TABLE "freshet"."models"."%1$s_next" RENAME TO "%1$s"
                GRANT SELECT ON "freshet"."models"."%1$s" TO readers
                COMMENT ON VIEW "freshet"."models"."%1$s" IS $note$A model$note$
                COMMIT
                DROP VIEW IF EXISTS "freshet"."models"."%1$s_last" CASCADE""".formatted(model, query);
        statements
                .lines()
                .filter(statement -> mayExist || !statement.startsWith("ALTER TABLE IF EXISTS"))
                .forEach(statement ->
                        assertThat(builder.error(statement)).as(statement).isEqualTo("no error"));
    }
}
