package io.freshet.sinks.postgres;

import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.Survey;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.ViewVersion;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one inspection of a table: whose its rows are, whether they are as they were left, and whether it can hold the view.
 *
 * @param shown the version that the holder goes on from, or null if it must load
 * @param mayBeChanged whether somebody may have changed its rows past the trigger
 * @param writtenKey the columns of which the written keys are
 */
record TableSurvey(
        TargetTable table,
        boolean hasRows,
        boolean mayBeChanged,
        @Nullable ViewVersion shown,
        List<String> writtenKey) {
    /**
     * Refuses a table that this holder may not write.
     *
     * @param found what its progress says
     * @param adapts whether one that a sink has made is {@linkplain TableAdapter adapted} to the view, within the open transaction
     */
    static TableSurvey of(
            TableSession session,
            TableLayout layout,
            ProgressRow.Contents found,
            Holder holder,
            SinkColumns view,
            boolean adapts)
            throws SQLException, TargetException {
        layout.requireUsable();
        // Reading it keeps any other table from taking its name until the transaction ends.
        boolean hasRows = session.connection().hasRows(layout.quoted());
        DigestRow.Contents digest = session.digests().read().orElse(null);
        TableRecords records = new TableRecords(session, layout, found, digest);
        Survey survey = session.patiently(() -> records.survey(holder, hasRows));
        ViewVersion shown = survey.admit(holder, TableRecords.REFUSAL);
        TargetTable table = TargetTable.of(
                adapts && found.isOfThisTable() ? new TableAdapter(session, layout, digest, view).adapt() : layout,
                view);
        // Only a load builds the index, and without it nothing would refuse a second row with a key.
        boolean goesOn = table.keyIndex().exists()
                && digest != null
                && digest.subject().equals(DigestRow.Subject.of(table))
                && session.keys().exists();
        return new TableSurvey(
                table,
                hasRows,
                survey.authorship() == Survey.Authorship.MIXED,
                goesOn ? shown : null,
                hasRows && digest != null ? digest.subject().key() : TargetTable.keyNames(view));
    }

    /** Records every row that the table has as a sink's, within the open transaction, which has locked the progress and keeps writers out. */
    static TableSurvey adopting(
            TableSession session, TableLayout layout, ProgressRow.Contents found, Holder holder, SinkColumns view)
            throws SQLException, TargetException {
        TargetTable table =
                TargetTable.of(TableAdapter.of(session, layout, view).adapt(), view);
        String rows = table.quoted() + " t";
        session.keys().replace(table.keyHash(), rows);
        session.digests().replace(table, Digest.of(rows, table, session.connection()), found.moment());
        session.progress().adopt();
        return of(
                session,
                table.layout(),
                session.progress().read().orElseThrow(ProgressRow::moved),
                holder,
                view,
                false);
    }

    TableSurvey with(TargetTable later) {
        return new TableSurvey(later, hasRows, mayBeChanged, shown, writtenKey);
    }
}
