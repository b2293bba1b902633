package io.freshet.sinks.postgres;

import io.freshet.plan.ColumnDef;
import io.freshet.postgres.server.Session;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.Survey;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.ViewVersion;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one inspection of a table: whose its rows are, whether they are as they were left, and whether it can hold the view.
 *
 * @param shown the version that the holder goes on from, or null if it must load
 * @param writtenKey the columns of which the written keys are
 */
record TableSurvey(
        TargetTable table, boolean hasRows, @Nullable ViewVersion shown, List<String> writtenKey) {
    /**
     * Refuses a table that this holder may not write. It adapts one that a sink has made to the view, within the open transaction.
     *
     * @param found what its progress says
     */
    static TableSurvey of(
            TableSession session, TableLayout layout, ProgressRow.Contents found, Holder holder, SinkColumns view)
            throws SQLException, TargetException {
        layout.requireUsable();
        // Reading it keeps any other table from taking its name until the transaction ends.
        boolean hasRows = session.connection().hasRows(layout.quoted());
        DigestRow.Contents digest = session.digests().read().orElse(null);
        TableRecords records = new TableRecords(session, layout, found, digest);
        Survey survey = session.patiently(() -> records.survey(holder, hasRows));
        ViewVersion shown = survey.admit(holder, TableRecords.REFUSAL);
        TargetTable table =
                TargetTable.of(found.isOfThisTable() ? adapted(session, layout, digest, view) : layout, view);
        // Only a load builds the index, and without it nothing would refuse a second row with a key.
        boolean goesOn = table.keyIndex().exists()
                && digest != null
                && digest.subject().equals(DigestRow.Subject.of(table))
                && session.keys().exists();
        return new TableSurvey(
                table,
                hasRows,
                goesOn ? shown : null,
                hasRows && digest != null ? digest.subject().key() : TargetTable.keyNames(view));
    }

    /** Records every row that the table has as a sink's, within the open transaction, which has locked the progress. */
    static void adopt(TableSession session, TableLayout layout, ProgressRow.Contents found, SinkColumns view)
            throws SQLException, TargetException {
        layout.requireUsable();
        session.excludeWriters();
        TargetTable table =
                TargetTable.of(adapted(session, layout, session.digests().read().orElse(null), view), view);
        String rows = table.quoted() + " t";
        session.keys().replace(table.keyHash(), rows);
        session.digests().replace(table, Digest.of(rows, table, session.connection()), found.moment());
        session.progress().adopt();
    }

    /** Drops the index of an earlier key, and gives a table that looks as a sink makes them the types that its view has come to have. */
    private static TableLayout adapted(
            TableSession session, TableLayout layout, DigestRow.@Nullable Contents digest, SinkColumns view)
            throws SQLException, TargetException {
        List<String> statements = new ArrayList<>();
        List<String> retyped = new ArrayList<>();
        KeyIndex.formerIn(layout, view)
                .forEach(index -> statements.add("DROP INDEX " + TargetTable.quoted(layout.schema(), index.name())));
        if (layout.isFullyIdentified() && layout.indexes().stream().anyMatch(index -> !index.isConstraint())) {
            for (ColumnDef column : view.all()) {
                layout.attribute(column.name())
                        .filter(attribute -> hasOutgrown(column, attribute, digest))
                        .flatMap(attribute -> ColumnTypes.widened(attribute, column.type()))
                        .ifPresent(type -> {
                            retyped.add(column.name());
                            statements.add("ALTER TABLE %1$s ALTER %2$s TYPE %3$s USING %2$s::%3$s"
                                    .formatted(layout.quoted(), Session.identifier(column.name()), type));
                        });
            }
        }
        if (statements.isEmpty()) {
            return layout;
        }
        // A key's text, and so its hash, may change with its type.
        String hash = digest != null
                        && digest.subject().hasKeyIn(layout)
                        && !Collections.disjoint(retyped, digest.subject().key())
                ? Digest.hashOf(digest.subject().key())
                : null;
        return session.patiently(() -> {
            if (hash != null) {
                session.excludeWriters();
            }
            boolean isAllWritten = hash != null && !session.keys().lacksARow(hash);
            // What the server refuses, as when a view depends on the column, holds the sink up only once it matters.
            for (String statement : statements) {
                var _ = session.connection().attempt(statement);
            }
            if (hash != null && isAllWritten) {
                session.keys().replace(hash, layout.quoted() + " t");
            }
            return session.layout().orElseThrow(ProgressRow::moved);
        });
    }

    /** Whether the view's type has changed since the last load, and the table's has not. */
    private static boolean hasOutgrown(
            ColumnDef column, TableLayout.Attribute attribute, DigestRow.@Nullable Contents digest) {
        if (digest == null) {
            return !ColumnTypes.holds(attribute, column.type());
        }
        int place = digest.subject().columns().indexOf(column.name());
        return place >= 0
                && digest.subject().types().get(place).equals(attribute.declared())
                && !digest.subject().viewTypes().get(place).equals(ColumnTypes.nameOf(column.type()));
    }
}
