package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs each line of {@code answers.sql} on PostgreSQL, as a view, and through a gateway. */
class AnswersTest {
    @Test
    void oneOffQueriesAndViewsAnswerAsPostgresDoes() throws SQLException, IOException {
        List<String> failures = new ArrayList<>();
        try (RegressionOracle oracle = new RegressionOracle("answers", "template0")) {
            for (String query : Scripts.lines("answers.sql")) {
                Judge.Finding finding = new Judge(oracle, query, Map.of()).decide();
                if (finding.verdict() != Verdict.RIGHT && finding.verdict() != Verdict.SAME_ERROR) {
                    failures.add(query + "\n" + finding.detail());
                }
            }
        }
        assertThat(String.join("\n", failures)).isEmpty();
    }

    @Test
    void aGatewayGivesTheSameRowsInTheSameOrder() throws SQLException, IOException {
        try (Connection freshet = TestCluster.shared().connect(1);
                Connection postgres = PostgresServer.shared().newDatabase()) {
            for (String query : Scripts.lines("answers.sql")) {
                assertThat(run(freshet, query)).as(query).isEqualTo(run(postgres, query));
            }
        }
    }

    private static String run(Connection connection, String query) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return Oracle.rows(statement.executeQuery(query)).toString();
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }
}
