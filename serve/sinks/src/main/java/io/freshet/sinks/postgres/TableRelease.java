package io.freshet.sinks.postgres;

import io.freshet.catalog.SinkDef;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.TargetException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;

/** Ends a sink's hold on its table. No lock on the table holds it up. */
public final class TableRelease {
    @FunctionalInterface
    private interface Errand {
        boolean run(TableSession session) throws SQLException, TargetException;
    }

    private TableRelease() {}

    public static void run(SinkDef.Table table, Holder released, ClusterConfig config, Duration patience)
            throws TargetException {
        var _ = inSession(table, config, patience, session -> {
            run(session, table, released);
            return true;
        });
    }

    /** Removes the guard of a sink that has been dropped, unless another has claimed the table. */
    public static void leave(SinkDef.Table table, Holder dropped, ClusterConfig config, Duration patience)
            throws TargetException {
        var _ = inSession(table, config, patience, session -> {
            if (isNoOthers(session.progress().read(), dropped)
                    && isNoOthers(session.progress().lock(), dropped)) {
                session.guard().remove();
                session.connection().commit();
            }
            return true;
        });
    }

    /** The progress may have been deleted, and a release then stores no sink. */
    private static boolean isNoOthers(Optional<ProgressRow.Contents> found, Holder dropped) {
        return found.map(ProgressRow.Contents::holder).stream()
                .allMatch(last -> last.sink() == 0 || dropped.continues(last));
    }

    /** Whether a sink with another table of progress is writing the table, so that no release by this role would wait for it. */
    public static boolean missesAWriter(SinkDef.Table table, ClusterConfig config, Duration patience)
            throws TargetException {
        return inSession(table, config, patience, session -> session.progress().isWrittenUnderAnother());
    }

    private static boolean inSession(SinkDef.Table table, ClusterConfig config, Duration patience, Errand errand)
            throws TargetException {
        try {
            // Its session has no holder's name, or two releases would end each other.
            TargetConnection connection = new TargetConnection(table.server(), config, TableSession.NAME, patience);
            try {
                // Or the server would go on waiting, with the progress locked, after this has given up.
                connection.execute("SET LOCAL lock_timeout = " + patience.toMillis());
                return errand.run(TableSession.of(connection, table));
            } finally {
                connection.close(false);
            }
        } catch (SQLException e) {
            throw TargetConnection.failure(e);
        }
    }

    private static void run(TableSession session, SinkDef.Table table, Holder released)
            throws SQLException, TargetException {
        session.endSessionsUpTo(table, released);
        // Looked at first, since a later sink may keep the row locked for a whole load.
        if (isSuperseded(released, session.progress().read().orElse(ProgressRow.Contents.NONE))) {
            return;
        }
        ProgressRow.Contents found = session.progress().lock().orElse(null);
        if (found != null && isSuperseded(released, found)) {
            return;
        }
        if (found != null) {
            session.progress().release(released.over(found.holder()));
        }
        session.staging().drop();
        session.connection().commit();
    }

    private static boolean isSuperseded(Holder released, ProgressRow.Contents found) {
        return found.holder() != null && !released.outranks(found.holder());
    }
}
