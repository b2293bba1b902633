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

    Survey survey(Holder holder, boolean hasRows, SinkColumns view) throws SQLException {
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
            authorship = isHeld || hasRow(isOld()) || hasSameKeys() ? Authorship.MIXED : unproven();
        } else {
            // The keys must do if its columns have been altered for another view.
            boolean isUnwritten = (hasSameStorage()
                            && !hasRow("NOT " + isOld())
                            && (isOnlyRekeyed() || !session.keys().lacksARow(writtenHash(view))))
                    || (!hasSameColumns && hasSameKeys());
            authorship = isUnwritten ? Authorship.SINKS : unproven();
        }
        return new Survey(last, authorship, null);
    }

    /**
     * Notes which rows of an unsettled table look like a sink's, before a claim renews the progress by whose age that is told. A sink's
     * transaction begins with the progress, so no row of its own is of the first command.
     */
    void presumeKeys(TargetTable table) throws SQLException {
        if (!isDigestCurrent()) {
            // A partition that has been attached may be of any age.
            boolean agesTell = hasSameStorage() || layout.partitionKey().isEmpty();
            session.keys()
                    .replace(
                            table.keyHash(),
                            layout.quoted() + " t WHERE " + (agesTell ? isOld() + " AND NOT t.cmin = '0'" : "false"));
            session.digests().replace(table, Digest.UNKNOWN, found.moment());
        }
    }

    /** Refuses an unsettled table that has been refilled: no row is as a sink left it, and none is as the staged view has it. */
    void requireKinship(TargetTable table) throws SQLException, TargetException {
        if (!isDigestCurrent()) {
            throw ProgressRow.moved();
        }
        if (!(hasSameStorage() && hasRow(isOld() + " AND " + session.keys().has(writtenHash(table.view()))))
                && !session.staging().sharesARowWith(table)) {
            throw TargetException.refusal(FOREIGN_ROWS);
        }
    }

    /** The condition that a sink wrote the key of a row {@code t}. If the written keys have been lost, the digest may vouch for all. */
    String isWritten(SinkColumns view) throws SQLException {
        String hash = writtenHash(view);
        if (session.keys().lacksARow(hash) && (hasSameKeys() || isOnlyRekeyed())) {
            session.keys().replace(hash, layout.quoted() + " t");
        }
        return session.keys().has(hash);
    }

    boolean hasSameStorage() {
        return found.storage() == layout.storage();
    }

    /** The last sink's key may have been another. If its columns are gone, they may have been renamed to this one's. */
    private String writtenHash(SinkColumns view) {
        return Digest.hashOf(
                digest != null && digest.subject().hasKeyIn(layout)
                        ? digest.subject().key()
                        : TargetTable.keyNames(view));
    }

    private Authorship unproven() throws SQLException {
        return isOnlyRekeyed() ? Authorship.UNSETTLED : Authorship.OTHERS;
    }

    /** No hash outlasts a change of the key's columns or their types. Then the number of rows must do. */
    private boolean isOnlyRekeyed() throws SQLException {
        return digest != null
                && !digest.subject().keyFits(layout)
                && session.digests().matchesCount(layout);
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
