package io.freshet.sinks.postgres;

import io.freshet.connect.sinks.Holder;
import io.freshet.connect.sinks.SinkColumns;
import io.freshet.connect.sinks.Survey;
import io.freshet.connect.sinks.Survey.Authorship;
import io.freshet.connect.sinks.TargetException;
import io.freshet.connect.sinks.ViewVersion;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Tells whose a table's rows are. Any of its methods may read the table through.
 *
 * @param found what its progress says
 */
record TableEvidence(
        TableSession session, TableLayout layout, ProgressRow.Contents found, DigestRow.@Nullable Contents digest) {
    static final String FOREIGN_ROWS = "it has rows that no sink wrote: move or delete those, or empty it";

    Survey survey(Holder holder, boolean hasRows, SinkColumns view) throws SQLException, TargetException {
        Holder last = found.holder();
        boolean isOwn = found.isOfThisTable() && last != null && holder.continues(last);
        // 0.4.0 releases no table, so only the epoch shows that it had stopped the sink.
        boolean isHeld =
                isOwn && last != null && !last.isReleased() && last.epoch() == holder.epoch() && hasSameStorage();
        boolean isAccountedFor = isDigestCurrent() && digest != null && digest.isKnown();
        ViewVersion shown = isAccountedFor ? found.shown() : null;
        if (isHeld && isAccountedFor && hasRows && !session.isSmall()) {
            // A takeover doesn't wait for a big table to be read. Its first audit follows at once.
            return new Survey(last, Authorship.MIXED, shown);
        }
        boolean hasSameColumns = digest != null && digest.subject().fits(layout);
        if (digest != null && hasSameColumns && session.digests().matchesRows(layout, digest.subject())) {
            return new Survey(last, Authorship.SINKS, shown);
        }

        Authorship authorship;
        if (!hasRows) {
            authorship = Authorship.SINKS;
        } else if (!found.isOfThisTable()) {
            authorship = Authorship.OTHERS;
        } else if (!isAccountedFor) {
            // A rewrite renews a row too, and so does an update of a column that the view lacks.
            boolean agesTell =
                    hasSameStorage() && layout.attributes().size() <= view.all().size();
            boolean isEdited = agesTell && !isHeld && (isOwn ? !hasRow(isOld()) : hasRow("NOT " + isOld()));
            authorship = isEdited ? Authorship.OTHERS : Authorship.UNSETTLED;
        } else if (isOwn) {
            authorship = isHeld || hasRow(isOld()) || hasSameKeys() ? Authorship.MIXED : unproven(view);
        } else {
            // The keys must do if its columns have been altered for another view.
            boolean isUnwritten = (hasSameStorage()
                            && !hasRow("NOT " + isOld())
                            && (isOnlyRekeyed()
                                    || !session.keys().lacksARow(written(view).hash())))
                    || (!hasSameColumns && hasSameKeys())
                    || session.connection().holds(session.digests().hasSameWriters(layout));
            authorship = isUnwritten ? Authorship.SINKS : unproven(view);
        }
        return new Survey(last, authorship, null);
    }

    /**
     * Notes those rows of an unsettled table that are surely a sink's, before a claim renews the progress: the rows of the transaction that
     * wrote the progress, and of the load that built the key's index.
     */
    void noteProvenKeys(TargetTable table) throws SQLException {
        if (!isDigestCurrent()) {
            String isOfASinksTransaction = """
                    t.xmin IN (SELECT xmin FROM %s WHERE table_name = %s UNION ALL SELECT xmin FROM pg_index
                      WHERE indrelid = to_regclass(%s) AND indnullsnotdistinct AND indexrelid NOT IN (SELECT conindid FROM pg_constraint))""".formatted(
                    session.progress().table(), Session.literal(layout.name()), Session.literal(layout.quoted()));
            // A change of a column's type renews the index together with every row.
            session.keys()
                    .replace(
                            table.keyHash(),
                            layout.quoted() + " t WHERE "
                                    + (hasSameStorage() && tellsRowsApart(table) ? isOfASinksTransaction : "false"));
            session.digests().replace(table, Digest.UNKNOWN, found.moment());
        }
    }

    /** Refuses an unsettled table that has been refilled: no row is as a sink left it, and none is as the staged view has it. */
    void requireKinship(TargetTable table) throws SQLException, TargetException {
        if (!isDigestCurrent()) {
            throw ProgressRow.moved();
        }
        // A sink's first command writes the progress.
        if (!(hasSameStorage() && hasRow(isOld() + " AND NOT t.cmin = '0'"))
                && !session.staging().sharesARowWith(table)) {
            throw TargetException.refusal(FOREIGN_ROWS);
        }
    }

    /**
     * Whether the staged keys, of the version that an unsettled table was last given, find the rows that it was given.
     *
     * @param isOwn whether by this sink. An earlier one may have had another view.
     */
    boolean isSettledByStaged(TargetTable table, boolean isOwn) throws SQLException {
        // A column that is replaced takes its indexes with it. Of a table of 0.4.0 there is no other sign.
        boolean hasSameKey = isOwn && table.isIndexed() && !isRekeyed();
        return hasSameKey || (session.staging().isWithin(table) && tellsRowsApart(table));
    }

    private boolean tellsRowsApart(TargetTable table) throws SQLException {
        return table.enforcesKey() || !session.connection().repeats(table.keyHash(), table.quoted() + " t");
    }

    WrittenRows written(SinkColumns view) throws TargetException {
        return new WrittenRows(
                session,
                layout,
                digest != null ? digest.subject() : DigestRow.Subject.of(TargetTable.of(layout, view)),
                TargetTable.keyNames(view));
    }

    /** What to add to the refusal of a row, if it may be a sink's after all. */
    String doubt(SinkColumns view) throws TargetException {
        String reason;
        if (digest == null || !digest.isKnown()) {
            reason = "0.4.0 kept no record of its rows";
        } else if (!written(view).isKeyedAsThen()) {
            reason = "the key's columns have changed, or the table was restored";
        } else {
            return "";
        }
        return ". An earlier sink may have written it, but " + reason;
    }

    boolean hasSameStorage() {
        return found.storage() == layout.storage();
    }

    private Authorship unproven(SinkColumns view) throws SQLException, TargetException {
        return isOnlyRekeyed()
                        || (isRekeyed()
                                && (written(view).seemAllWritten()
                                        || !hasRow("NOT (" + written(view).condition() + ")")))
                ? Authorship.UNSETTLED
                : Authorship.OTHERS;
    }

    private boolean isRekeyed() {
        return digest != null && !digest.subject().keyFits(layout);
    }

    /** The number of rows is enough to take the table, though not to delete any. */
    private boolean isOnlyRekeyed() throws SQLException {
        return isRekeyed() && session.digests().matchesCount(layout);
    }

    private boolean isDigestCurrent() {
        return digest != null && digest.moment() == found.moment();
    }

    private boolean hasSameKeys() throws SQLException {
        return digest != null && session.digests().matchesKeys(layout, digest.subject());
    }

    /** The condition that a row {@code t} is no younger than the last transaction of a sink. */
    private String isOld() {
        String notes = isDigestCurrent()
                ? session.digests().table()
                : session.progress().table();
        return "age(t.xmin) >= (SELECT age(xmin) FROM " + notes + " WHERE table_name = "
                + Session.literal(layout.name()) + ")";
    }

    private boolean hasRow(String condition) throws SQLException {
        return session.connection().hasRows(layout.quoted() + " t WHERE " + condition);
    }
}
