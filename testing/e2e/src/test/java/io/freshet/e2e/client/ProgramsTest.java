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
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Other people's programs and drivers against a gateway. Their scripts are in {@code resources/clients}. */
@Timeout(300)
class ProgramsTest {
    private static final Path SCRIPTS =
            Path.of(System.getProperty("freshet.root"), "testing/e2e/src/test/resources/clients");

    private final TestCluster cluster = TestCluster.shared();

    private String run(Tool tool, String script) {
        return Program.run(List.of(tool.path(), SCRIPTS.resolve(script).toString(), cluster.url()))
                .succeeded();
    }

    @Test
    void psycopg() {
        assertThat(run(Tool.PYTHON, "with_psycopg.py")).isEqualTo("ok");
    }

    @Test
    void nodePostgres() {
        assertThat(run(Tool.NODE, "with-node-postgres.js")).isEqualTo("ok");
    }

    @Test
    void pgbenchRunsAScriptInEachQueryMode() throws SQLException {
        try (Client client = Client.of(2)) {
            client.run(
                    "CREATE TABLE orders.bench (id integer PRIMARY KEY, balance integer, credits integer)",
                    "INSERT INTO orders.bench SELECT n, 0, 0 FROM generate_series(1, 100) n",
                    "CREATE MATERIALIZED VIEW bench_total AS SELECT sum(balance) AS total FROM orders.bench");
            for (String mode : List.of("simple", "extended", "prepared")) {
                List<String> pgbench = List.of(
                        PostgresPrograms.find("pgbench").toString(),
                        "--protocol=" + mode,
                        "--client=4",
                        "--transactions=25",
                        "--file=" + SCRIPTS.resolve("transfer.pgbench"),
                        "--no-vacuum",
                        cluster.url());
                assertThat(Program.run(pgbench).succeeded()).contains("processed: 100/100");
            }
            assertThat(client.value("SELECT sum(balance), sum(credits) FROM orders.bench"))
                    .isEqualTo("0|300");
        }
    }

    @Test
    void psqlCopiesFilesAndWatches(@TempDir Path folder) throws IOException {
        String csv = "id,note\n1,\"two\nlines, \"\"quoted\"\"\"\n2,\n";
        Path in = Files.writeString(folder.resolve("in.csv"), csv);
        Path bad = Files.writeString(folder.resolve("bad.csv"), "id,note\n3,fine\nfour,not\n");
        Path out = folder.resolve("out.csv");
        cluster.psql(
                        "CREATE TABLE orders.files (id integer PRIMARY KEY, note text)",
                        "\\copy orders.files FROM '" + in + "' CSV HEADER",
                        "CREATE MATERIALIZED VIEW files AS TABLE orders.files",
                        "\\copy (SELECT * FROM files ORDER BY id) TO '" + out + "' CSV HEADER")
                .succeeded();
        assertThat(out).hasContent(csv);
        assertThat(cluster.psql("\\copy orders.files FROM '" + bad + "' CSV HEADER")
                        .err())
                .contains("line 3, column id: \"four\"");

        Path watch = Files.writeString(folder.resolve("watch.sql"), "SELECT count(*) FROM files \\watch i=0.01 c=3\n");
        assertThat(cluster.psql("\\i " + watch).succeeded().lines().filter(line -> !line.isEmpty()))
                .containsExactly("2", "2", "2");
    }

    @Test
    void grafanasQueriesGetPostgresAnswers() throws Exception {
        String table =
                "CREATE TABLE orders.graf (id integer PRIMARY KEY, at timestamptz, region text, amount numeric(8, 2))";
        String rows =
                "INSERT INTO orders.graf SELECT n, timestamptz '2024-01-01Z' + n * interval '1 minute', 'r' || n % 3, n / 4.0 FROM generate_series(1, 100) n";
        try (Client postgres = new Client(PostgresServer.shared().newDatabase());
                Client admin = Client.of(1)) {
            postgres.run("CREATE SCHEMA orders", table, rows, "CREATE VIEW graf_view AS TABLE orders.graf");
            admin.run(table, rows, "CREATE MATERIALIZED VIEW graf_view AS TABLE orders.graf");
            // As Grafana's manual has it.
            admin.run(
                    "CREATE USER grafana WITH PASSWORD 'reader'",
                    "GRANT USAGE ON SCHEMA orders TO grafana",
                    "GRANT SELECT ON orders.graf, graf_view TO grafana");
            try (Client grafana = Client.as("grafana", "reader")) {
                for (String query :
                        Files.readString(SCRIPTS.resolve("grafana.sql")).split("\n\n", -1)) {
                    assertThat(grafana.rows(query)).as(query).isEqualTo(postgres.rows(query));
                }
            }
        }
    }
}
