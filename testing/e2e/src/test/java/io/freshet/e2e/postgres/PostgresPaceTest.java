package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.rows;
import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views compute an open transaction of PostgreSQL's ahead, and a job can wait for that. */
class PostgresPaceTest {
    @AutoClose
    private static final TestCluster FRESHET = TestCluster.start(List.of(), "--set=source.prepare_rows=5000");

    private static final String TABLE =
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 0 FROM generate_series(0, 40000) i";
    private static final String TOTALS = "SELECT id % 7 AS part, count(*), sum(n::int8 * id) FROM $.t GROUP BY 1";
    private static final String KEEP_PACE = "SELECT freshet_pace.keep_pace('2 minutes')";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpenTransactionIsComputedAheadAndShownOnlyIfItCommits(boolean onStandby) throws SQLException {
        String name = "paced_" + onStandby;
        try (Following source =
                        Following.prepare(name, Following.shared(1), TABLE).by(FRESHET);
                Connection job = source.connect(source.primary)) {
            run(FRESHET, onStandby ? source.servers.createSource(name) : source.servers.createSourceOnPrimary(name));
            run(FRESHET, "ALTER SOURCE " + name + " INSTALL PACE USING '" + source.primary.url(name) + "'");
            source.createView(name + "_v", TOTALS);
            source.assertSame(name + "_v", TOTALS);
            openAndEnd(source, job, "ROLLBACK");
            openAndEnd(source, job, "ROLLBACK TO s");
            TestCluster.await("a shadow has computed a commit", () -> {
                openAndEnd(source, job, "COMMIT");
                return count(name, "has computed") > 0;
            });
        }
    }

    private static void openAndEnd(Following source, Connection job, String end) {
        long started = count(source.name, "Starting run");
        send(job, "BEGIN", "SAVEPOINT s");
        TestCluster.await("a shadow has begun", () -> {
            keepPaceAfter(job, "UPDATE t SET n = n + 1 WHERE id > 0");
            return count(source.name, "Starting run") > started;
        });
        keepPaceAfter(job, "DELETE FROM t WHERE id % 3 = 1");
        source.write("UPDATE t SET n = n + 1 WHERE id = 0");
        source.assertSame(source.name + "_v", TOTALS);

        send(job, end);
        source.write("UPDATE t SET n = n + 1000 WHERE id < 9");
        send(job, "COMMIT");
        source.assertSame(source.name + "_v", TOTALS);
    }

    @Test
    void anyRoleMayKeepPaceAndWaitsOnlyWhileFreshetFollows() throws SQLException {
        try (Following source = Following.prepare("pacing", Following.shared(1), TABLE, "CREATE ROLE pacing_job")
                        .by(FRESHET);
                Connection job = source.connect(source.primary)) {
            String using = " PACE USING '" + source.primary.url("pacing") + "'";
            run(FRESHET, source.servers.createSource("pacing"));
            source.write("CREATE SCHEMA freshet_pace AUTHORIZATION pacing_job");
            assertThatThrownBy(() -> run(FRESHET, "ALTER SOURCE pacing INSTALL" + using))
                    .hasMessageContaining("belongs to the role pacing_job");
            run(FRESHET, "ALTER SOURCE pacing REMOVE" + using, "ALTER SOURCE pacing INSTALL" + using);

            rows(job, "SET ROLE pacing_job");
            keepPaceAfter(job, "SELECT 1");
            String withNoTime =
                    "SELECT pg_logical_emit_message(true, 'job', repeat('x', 1000)) IS NULL OR freshet_pace.keep_pace('0')";
            assertThat(rows(job, withNoTime)).containsExactly("f");
            source.write("ALTER ROLE pacing_job LOGIN PASSWORD 'p'");
            try (Connection impostor = DriverManager.getConnection(
                    source.primary.jdbcUrl("pacing").replaceFirst("\\?.*", ""), "pacing_job", "p")) {
                rows(impostor, "SET application_name = 'freshet 0 paced 1'");
                keepPaceAfter(job, "SELECT 1");
            }
            run(FRESHET, "DROP SOURCE pacing CASCADE");
            source.write("DELETE FROM t");
            assertThat(rows(job, "SELECT freshet_pace.keep_pace('1 day')")).containsExactly("f");
        }
    }

    /** It gives false if the probe has had no session for 5 s, as on a crowded machine. */
    private static void keepPaceAfter(Connection job, String statement) {
        TestCluster.await(
                "the job is level", () -> send(job, statement, KEEP_PACE).equals(List.of("t")));
    }

    private static List<String> send(Connection job, String... statements) {
        try {
            return rows(job, statements);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static long count(String source, String words) {
        return Following.logs(FRESHET)
                .filter(line -> line.contains(words) && line.contains(source) && line.contains("ahead"))
                .count();
    }
}
