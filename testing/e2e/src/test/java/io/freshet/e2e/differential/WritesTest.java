package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs {@code writes.sql} on a cluster and on PostgreSQL, and compares what each line answers and leaves behind. */
class WritesTest {
    private static final List<String> TABLES = List.of("orders.stock", "orders.moves");

    @Test
    void writesDoWhatTheyDoInPostgres() throws SQLException, IOException {
        try (Connection freshet = TestCluster.shared().connect(1);
                Connection postgres = PostgresServer.shared().newDatabase()) {
            run(postgres, "CREATE SCHEMA orders");
            for (String line : Scripts.lines("writes.sql")) {
                assertThat(run(freshet, line)).as(line).isEqualTo(run(postgres, line));
                for (String table : TABLES) {
                    String read = "SELECT * FROM " + table;
                    assertThat(run(freshet, read))
                            .as("%s after %s", table, line)
                            .isEqualTo(run(postgres, read));
                }
            }
        }
    }

    /** The sorted rows, the count of changed rows, or the SQLSTATE. */
    private static String run(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                return "changed " + statement.getUpdateCount();
            }
            return Oracle.rows(statement.getResultSet()).stream()
                    .map(List::toString)
                    .sorted()
                    .toList()
                    .toString();
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }
}
