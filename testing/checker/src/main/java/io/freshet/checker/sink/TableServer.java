package io.freshet.checker.sink;

import io.freshet.checker.client.Context;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** A PostgreSQL server. Each table is read in one snapshot with the frontier that its sink has stored. */
final class TableServer implements TargetServer {
    private static final int REST_MILLIS = 30;

    private final PostgresServer server = PostgresServer.start("synchronous_commit = on");

    @Override
    public String destinationOf(Sink sink) {
        return "POSTGRES (url '%s', table '%s', key (%s))"
                .formatted(server.url("postgres"), sink.name(), String.join(", ", sink.key()));
    }

    @Override
    public TargetReader readerOf(Sink sink, Context context) {
        return new TableReader(sink, context);
    }

    @Override
    public void crash() {
        server.stop("immediate");
    }

    @Override
    public void startAgain() {
        server.startAgain();
    }

    /** Runs for a while, and then loses all that it committed meanwhile, as in a failover to a standby that lagged. */
    void loseCommits(Runnable meanwhile, Runnable whenLost) {
        crash();
        server.saveFiles();
        startAgain();
        meanwhile.run();
        crash();
        server.restoreFiles();
        whenLost.run();
        startAgain();
    }

    @Override
    public void close() {
        server.close();
    }

    private final class TableReader extends TargetReader {
        TableReader(Sink sink, Context context) {
            super(sink, context);
        }

        @Override
        void read() throws SQLException {
            try (Connection connection = server.connect();
                    Statement sql = connection.createStatement()) {
                connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
                connection.setAutoCommit(false);
                while (!isStopping()) {
                    Rows stored = query(
                            sql,
                            "SELECT frontier FROM freshet_progress WHERE frontier IS NOT NULL AND table_name = '"
                                    + sink.name() + "'");
                    Rows rows = query(sql, "SELECT " + String.join(", ", sink.columns()) + " FROM " + sink.name());
                    connection.commit();
                    stored.counts().keySet().forEach(frontier -> found(Frontier.parse(frontier), rows));
                    Pause.millis(REST_MILLIS);
                }
            }
        }

        private static Rows query(Statement sql, String query) throws SQLException {
            try (ResultSet result = sql.executeQuery(query)) {
                return Rows.of(result);
            }
        }
    }
}
