package io.freshet.e2e.commands;

import io.freshet.bench.wire.Endpoint;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Follows a view through every loss of a gateway, and never starts over. It keeps each state that it has been shown. */
final class ResumingSubscriber implements AutoCloseable {
    private final String view;
    private final List<Map<List<String>, Long>> states = new CopyOnWriteArrayList<>();
    private @Nullable String frontier;
    private volatile @Nullable SQLException end;
    private volatile boolean closed;

    ResumingSubscriber(String view, List<Endpoint> gateways) {
        this.view = view;
        Thread.ofPlatform().daemon().start(() -> follow(gateways));
    }

    /** Each has the count of every row. It throws if the subscription has ended for any other reason than its connection. */
    List<Map<List<String>, Long>> states() {
        if (end != null) {
            throw new AssertionError("the subscriber of " + view + " could not go on", end);
        }
        return List.copyOf(states);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void follow(List<Endpoint> gateways) {
        for (int turn = 0; !closed && end == null; turn++) {
            try (Connection connection = gateways.get(turn % gateways.size()).connect();
                    Statement sql = connection.createStatement()) {
                read(sql);
            } catch (SQLException e) {
                end = e.getSQLState().matches("08...|57P0.") ? null : e;
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
        }
    }

    private void read(Statement sql) throws SQLException {
        Map<List<String>, Long> rows = new HashMap<>(states.isEmpty() ? Map.of() : states.getLast());
        sql.execute(
                "DECLARE lines CURSOR FOR SUBSCRIBE " + view + (frontier == null ? "" : " AFTER '" + frontier + "'"));
        while (!closed) {
            try (ResultSet lines = sql.executeQuery("FETCH 1000 FROM lines")) {
                while (lines.next()) {
                    take(lines, rows);
                }
            }
        }
    }

    private void take(ResultSet line, Map<List<String>, Long> rows) throws SQLException {
        if (line.getLong(2) != 0) {
            List<String> row = new ArrayList<>();
            for (int column = 3; column <= line.getMetaData().getColumnCount(); column++) {
                row.add(line.getString(column));
            }
            rows.merge(row, line.getLong(2), (had, more) -> had + more == 0 ? null : had + more);
            return;
        }
        frontier = line.getString(1);
        if (states.isEmpty() || !states.getLast().equals(rows)) {
            states.add(Map.copyOf(rows));
        }
    }
}
