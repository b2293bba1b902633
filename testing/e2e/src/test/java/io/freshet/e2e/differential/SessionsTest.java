package io.freshet.e2e.differential;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Runs {@code sessions.sql} on a cluster and on PostgreSQL, and compares what each line answers. */
class SessionsTest {
    private static final String AS_VIEW = "VIEW ";

    @Test
    void eachLineAnswersAsInPostgres() throws SQLException, IOException {
        SoftAssertions softly = new SoftAssertions();
        try (Connection freshet = TestCluster.shared().connect(1);
                Connection postgres = PostgresServer.shared().newDatabase()) {
            rows(postgres, "CREATE SCHEMA orders");
            for (String line : Scripts.lines("sessions.sql")) {
                String sql = line.startsWith(AS_VIEW) ? line.substring(AS_VIEW.length()) : line;
                String expected = rows(postgres, sql.replace("MATERIALIZED VIEW", "VIEW"));
                softly.assertThat(rows(freshet, sql)).as(sql).isEqualTo(expected);
                if (line.startsWith(AS_VIEW)) {
                    rows(freshet, "CREATE MATERIALIZED VIEW line_of_a_session AS " + sql);
                    softly.assertThat(rows(freshet, "TABLE line_of_a_session"))
                            .as(line)
                            .isEqualTo(expected);
                    rows(freshet, "DROP MATERIALIZED VIEW line_of_a_session");
                }
                rows(
                        freshet,
                        "SELECT set_config('freshet.min_frontier', current_setting('freshet.last_commit'), false)");
            }
        }
        softly.assertAll();
    }

    /** The sorted rows, or the SQLSTATE. */
    private static String rows(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql)
                    ? Oracle.rows(statement.getResultSet()).stream()
                            .map(List::toString)
                            .sorted()
                            .toList()
                            .toString()
                    : "done";
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }
}
