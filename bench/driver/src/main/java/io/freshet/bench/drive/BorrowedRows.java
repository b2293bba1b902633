package io.freshet.bench.drive;

import io.freshet.bench.data.Copy;
import io.freshet.bench.verify.History;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Adds the rows that this copy's views read from the next copy to the history. Only that one's log has them, and not for long, so it
 * is read all through the run.
 */
public final class BorrowedRows implements AutoCloseable {
    private static final int POSITIONS_PER_QUERY = 50_000;
    private static final int PERIOD_SECONDS = 60;
    private static final int TIMEOUT_MILLIS = 30_000;

    private record Row(long position, boolean isDelete, String line) {}

    private final Gateways gateways;
    private final Copy copy;
    private final History history;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("borrowed-rows").daemon().factory());
    private long recordedUpTo;
    private int turn;

    @SuppressWarnings("FutureReturnValueIgnored") // Whatever it leaves unread, catchUp reads or fails on.
    public BorrowedRows(Gateways gateways, Copy copy, History history) {
        this.gateways = gateways;
        this.copy = copy;
        this.history = history;
        this.turn = copy.number();
        timer.scheduleWithFixedDelay(this::tryToCatchUp, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    /** Reads the log up to its head. */
    public synchronized void catchUp() throws SQLException {
        if (!copy.borrows()) {
            return;
        }
        String source = copy.next().source(Copy.BORROWED.source());
        try (Connection connection = gateways.connect(turn++);
                Statement sql = connection.createStatement()) {
            connection.setNetworkTimeout(Runnable::run, TIMEOUT_MILLIS);
            long head = OtherCopies.number(sql, "SELECT head FROM freshet.sources WHERE name = '" + source + "'");
            while (recordedUpTo < head) {
                long end = Math.min(head, recordedUpTo + POSITIONS_PER_QUERY);
                read(sql, source, end).forEach(row -> history.borrowed(row.position, row.isDelete, row.line));
                recordedUpTo = end;
            }
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void tryToCatchUp() {
        try {
            catchUp();
        } catch (SQLException | BenchException _) {
            // A machine may be down just now. The next try goes on from the same place.
        }
    }

    private List<Row> read(Statement sql, String source, long end) throws SQLException {
        List<Row> rows = new ArrayList<>();
        try (ResultSet change = sql.executeQuery(
                "SELECT position, old_row, new_row FROM freshet.changes('%s', %d, %d) WHERE table_name = '%s'"
                        .formatted(source, recordedUpTo, end, Copy.BORROWED.sqlName()))) {
            while (change.next()) {
                rows.add(new Row(
                        change.getLong("position"), Settler.isDelete(change), Settler.line(Copy.BORROWED, change)));
            }
        }
        return rows;
    }
}
