package io.freshet.sinks.postgres;

import io.freshet.plan.ColumnDef;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.TargetException;
import java.sql.SQLException;

/**
 * A table's row in {@code freshet_adoptions}: the rows that an {@code ADOPT} has found, and the epoch that it meant its sink to have. Only
 * the first claim in that epoch makes them the sink's. So a statement that fails has no effect, and one that succeeds has it once.
 */
final class Adoption {
    static final String TABLE = "freshet_adoptions";

    private final TableSession session;
    private final SinkColumns view;
    private final NoteTable notes;

    Adoption(TableSession session, SinkColumns view) throws SQLException {
        this.session = session;
        this.view = view;
        this.notes = new NoteTable(session.connection(), session.schema(), TABLE, "UPDATE");
    }

    /** It commits. A statement that was cancelled may get here after a later one. */
    void note(long epoch) throws SQLException, TargetException {
        notes.require("epoch int8 NOT NULL, digest text");
        var _ = session.patiently(() -> session.connection()
                .query(
                        "INSERT INTO " + notes.quoted()
                                + " AS noted VALUES (?, ?, ?) ON CONFLICT (table_name) DO UPDATE"
                                + " SET epoch = excluded.epoch, digest = excluded.digest WHERE noted.epoch <= excluded.epoch RETURNING 1",
                        _ -> true,
                        session.name(),
                        epoch,
                        digest()));
        session.connection().commit();
    }

    boolean awaits(Holder holder) throws SQLException {
        return notes.exists()
                && !session.connection()
                        .query(
                                "SELECT FROM " + notes.quoted()
                                        + " WHERE table_name = ? AND epoch = ? AND digest IS NOT NULL",
                                _ -> true,
                                session.name(),
                                holder.epoch())
                        .isEmpty();
    }

    /** Uses it up, within the open transaction. Says whether nobody has added rows or changed them since, and keeps it so. */
    boolean take(TableLayout layout) throws SQLException {
        String noted = session.connection()
                .query(
                        "SELECT digest FROM " + notes.quoted() + " WHERE table_name = ?",
                        row -> row.getString(1),
                        session.name())
                .getFirst();
        var _ = session.connection()
                .query(
                        "UPDATE " + notes.quoted() + " SET digest = NULL WHERE table_name = ? RETURNING 1",
                        _ -> true,
                        session.name());
        return view.all().stream()
                        .allMatch(column -> layout.attribute(column.name()).isPresent())
                && digest().equals(noted);
    }

    /** Rows under written keys are left out, since the sink may be running meanwhile. It waits for the table's writers. */
    private String digest() throws SQLException {
        session.excludeWriters();
        return session.connection()
                .query(
                        "SELECT concat(count(*), ' ', sum(%s)) FROM %s t WHERE NOT %s"
                                .formatted(
                                        Digest.hashOf(view.all().stream()
                                                .map(ColumnDef::name)
                                                .toList()),
                                        session.quoted(),
                                        session.keys().has(Digest.hashOf(TargetTable.keyNames(view)))),
                        row -> row.getString(1))
                .getFirst();
    }
}
