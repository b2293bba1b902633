package io.freshet.sinks.postgres;

import io.freshet.catalog.SinkDef;
import io.freshet.sinks.run.TargetException;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compares a table with the digest of what its sink has written, again and again. A big table is read on another connection, so that the
 * sink's transactions don't wait.
 */
final class TableAudit {
    /** The pause after a reading is so many times as long as that took. */
    private static final int REST = 50;

    /** Opens another session of the same holder. */
    @FunctionalInterface
    interface Connector {
        TargetConnection connect() throws SQLException;
    }

    private enum Outcome {
        EQUAL,
        DIFFERENT,
        UNKNOWN
    }

    private final TableSession session;
    private final SinkDef.Table destination;
    private final TargetTable table;
    private final boolean hasStrays;
    private final Connector connector;
    private @Nullable CompletableFuture<Outcome> running;
    private volatile @Nullable TargetConnection other;
    private volatile boolean isClosed;
    private volatile long dueAt = System.nanoTime();

    /** @param hasStrays whether rows under other keys are known of, and so left out */
    TableAudit(
            TableSession session,
            SinkDef.Table destination,
            TargetTable table,
            boolean hasStrays,
            Connector connector) {
        this.hasStrays = hasStrays;
        this.destination = destination;
        this.session = session;
        this.table = table;
        this.connector = connector;
    }

    /** Fails if the table has been found to differ, and begins a reading if one is due. */
    void poll() throws SQLException, TargetException {
        Outcome outcome = Outcome.EQUAL;
        if (running != null) {
            if (!running.isDone()) {
                return;
            }
            outcome = running.join();
            running = null;
        } else if (System.nanoTime() - dueAt >= 0) {
            if (session.isSmall()) {
                outcome = Outcome.UNKNOWN;
            } else {
                running = CompletableFuture.supplyAsync(
                        this::readApart, Thread.ofVirtual().name("sink-audit")::start);
            }
        }
        // The server may have no second connection to give.
        if ((outcome == Outcome.UNKNOWN ? read(session) : outcome) == Outcome.DIFFERENT) {
            throw changedByOthers();
        }
    }

    static TargetException changedByOthers() {
        return new TargetException(TargetException.Kind.DIVERGED, "somebody else has changed its rows");
    }

    /** Any thread may call it. */
    void close() {
        isClosed = true;
        TargetConnection open = other;
        if (open != null) {
            open.close(true);
        }
    }

    private Outcome readApart() {
        try {
            TargetConnection open = connector.connect();
            other = open;
            try {
                return isClosed ? Outcome.UNKNOWN : read(TableSession.of(open, destination));
            } finally {
                other = null;
                open.close(false);
            }
        } catch (SQLException | TargetException _) {
            return Outcome.UNKNOWN;
        }
    }

    private Outcome read(TableSession reader) throws SQLException, TargetException {
        // Waiting for a lock is no work, and must not lengthen the pause.
        reader.connection().execute("LOCK TABLE " + table.quoted() + " IN ACCESS SHARE MODE");
        boolean isEqual = reader.patiently(() -> {
            long began = System.nanoTime();
            boolean matches = reader.digests()
                    .matchesRows(
                            table.layout(),
                            DigestRow.Subject.of(table),
                            hasStrays ? reader.keys().has(table.keyHash()) : "true");
            dueAt = System.nanoTime() + REST * (System.nanoTime() - began);
            return matches;
        });
        return isEqual ? Outcome.EQUAL : Outcome.DIFFERENT;
    }
}
