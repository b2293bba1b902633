package io.freshet.e2e.postgres;

import io.freshet.core.Frontier;
import io.freshet.e2e.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Reads a view of one source as fast as it changes, so that no two of its frontiers are merged. */
final class Subscriber implements AutoCloseable {
    private final Connection connection;
    private final Queue<String> changes = new ConcurrentLinkedQueue<>();
    private volatile long reached;
    private volatile @Nullable SQLException end;

    /** Returns once it has the view's contents, or has ended. */
    Subscriber(String view) throws SQLException {
        this.connection = Following.freshet().connect(2);
        Thread.ofVirtual().start(() -> read(view));
        changesUpTo(1);
    }

    /** Waits for a frontier, unless the subscription ends, and gives every line so far that has changed a row. */
    List<String> changesUpTo(String frontier) {
        return changesUpTo(positionOf(frontier));
    }

    /** As when the view has failed, or has other columns. */
    boolean hasEnded() {
        return end != null;
    }

    @Override
    public void close() throws SQLException {
        connection.abort(Runnable::run);
    }

    private List<String> changesUpTo(long position) {
        TestCluster.await("the subscriber reaches " + position, () -> reached >= position || hasEnded());
        return List.copyOf(changes);
    }

    private void read(String view) {
        try {
            Following.rows(
                    connection,
                    "SET freshet.progress_interval = '100ms'",
                    "DECLARE lines CURSOR FOR SUBSCRIBE " + view);
            while (true) {
                long closed = reached;
                for (String line : Following.rows(connection, "FETCH 100 FROM lines")) {
                    String[] fields = line.split("\\|", -1);
                    if (fields[1].equals("0")) {
                        closed = Math.max(closed, positionOf(fields[0]));
                    } else {
                        changes.add(line);
                    }
                }
                reached = closed;
            }
        } catch (SQLException e) {
            end = e;
        }
    }

    private static long positionOf(String frontier) {
        return Frontier.parse(frontier).withoutLabels().positions()[0];
    }
}
