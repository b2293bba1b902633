package io.freshet.bench.drive;

import io.freshet.bench.data.Copy;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/** The drivers of the workload's other copies, which may be on other machines. They are met only through the cluster. */
public final class OtherCopies {
    private static final Duration LIMIT = Duration.ofMinutes(30);

    private final Gateways gateways;
    private final Supervisor supervisor;
    private final Copy copy;

    public OtherCopies(Gateways gateways, Supervisor supervisor, Copy copy) {
        this.gateways = gateways;
        this.supervisor = supervisor;
        this.copy = copy;
    }

    /** Returns when every driver has got this far. Each says so by making a role, which costs no source a position. */
    public void meetAt(String point) throws SQLException {
        if (copy.isAlone()) {
            return;
        }
        try (Connection connection = gateways.pick(0).connect();
                Statement sql = connection.createStatement()) {
            String role = "bench_" + point + "_";
            sql.execute("CREATE ROLE " + role + copy.number());
            supervisor.await(
                    () -> number(sql, "SELECT count(*) FROM pg_roles WHERE rolname LIKE '" + role + "%'")
                            == copy.count(),
                    LIMIT,
                    () -> "the drivers of some copies have not " + point);
        }
    }

    static long number(Statement sql, String query) {
        try (ResultSet row = sql.executeQuery(query)) {
            return row.next() ? row.getLong(1) : 0;
        } catch (SQLException e) {
            throw BenchException.of(e);
        }
    }
}
