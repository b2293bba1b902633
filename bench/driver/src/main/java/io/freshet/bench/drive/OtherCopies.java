package io.freshet.bench.drive;

import io.freshet.bench.data.Copy;
import io.freshet.bench.verify.History;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/** The drivers of the workload's other copies, which may be on other machines. They are met only through the cluster. */
public final class OtherCopies {
    private static final Duration LIMIT = Duration.ofMinutes(30);
    private static final int POSITIONS_PER_QUERY = 50_000;

    private final Gateways gateways;
    private final Supervisor supervisor;
    private final Copy copy;
    private long recordedUpTo;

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

    /** Adds the rows that this copy's views read from the next one to the history. Only that one's log has them, and not for long, so call it between the stages of a run. */
    public void recordBorrowed(History history) throws SQLException {
        if (copy.isAlone()) {
            return;
        }
        String source = copy.next().source(Copy.BORROWED.source());
        try (Connection connection = gateways.pick(0).connect();
                Statement sql = connection.createStatement()) {
            long head = number(sql, "SELECT head FROM freshet.sources WHERE name = '" + source + "'");
            for (long after = recordedUpTo; after < head; after += POSITIONS_PER_QUERY) {
                try (ResultSet change = sql.executeQuery(
                        "SELECT position, old_row, new_row FROM freshet.changes('%s', %d, %d) WHERE table_name = '%s'"
                                .formatted(
                                        source,
                                        after,
                                        Math.min(head, after + POSITIONS_PER_QUERY),
                                        Copy.BORROWED.sqlName()))) {
                    while (change.next()) {
                        history.borrowed(
                                change.getLong("position"),
                                Settler.isDelete(change),
                                Settler.line(Copy.BORROWED, change));
                    }
                }
            }
            recordedUpTo = head;
        }
    }

    private static long number(Statement sql, String query) {
        try (ResultSet row = sql.executeQuery(query)) {
            return row.next() ? row.getLong(1) : 0;
        } catch (SQLException e) {
            throw BenchException.of(e);
        }
    }
}
