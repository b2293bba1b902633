package io.freshet.sinks.postgres;

import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.Survey;
import io.freshet.sinks.run.Survey.Authorship;
import io.freshet.sinks.run.ViewVersion;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whose a table's rows are, by two rules. They are all sinks' if they match the digest. Otherwise the sink that has run
 * ever since may go by its {@link WrittenKeys}, and no other may write. Any of its methods may read the table through.
 *
 * @param found what its progress says
 */
record TableRecords(
        TableSession session, TableLayout layout, ProgressRow.Contents found, DigestRow.@Nullable Contents digest) {
    static final String REFUSAL =
            "it has rows that no sink wrote, for all that the sinks' records show: move those away or empty it."
                    + " Or let ALTER SINK ... ADOPT overwrite and delete them, if need be after CREATE SINK ... STOPPED";

    Survey survey(Holder holder, boolean hasRows) throws SQLException {
        Holder last = found.holder();
        if (digest == null) {
            return new Survey(last, hasRows ? Authorship.OTHERS : Authorship.SINKS, null);
        }
        DigestRow.Subject then = digest.subject();
        boolean isOfTheProgress = digest.moment() == found.moment();
        ViewVersion shown = isOfTheProgress ? found.shown() : null;
        boolean isOwn = isOfTheProgress
                && found.isOfThisTable()
                && last != null
                && holder.continues(last)
                && session.keys().exists();
        boolean isHeld =
                isOwn && isRunBy(holder) && found.storage() == layout.storage() && then.hasSameKeyColumnsAs(layout);
        if (isHeld && hasRows && !session.isSmall()) {
            // A takeover doesn't wait for a big table to be read. Its first audit follows at once.
            return new Survey(last, Authorship.MIXED, shown);
        }
        if (matches(then) && hasWrittenKeys(then)) {
            return new Survey(last, Authorship.SINKS, shown);
        }
        if (!hasRows) {
            return new Survey(last, Authorship.SINKS, null);
        }
        // An owner has too many ways past a trigger, so a table that nobody has watched must match the digest.
        boolean isKept = isHeld || (isOwn && isRunBy(holder) && session.guard().standsOver(then.key()));
        return new Survey(last, isKept ? Authorship.MIXED : Authorship.OTHERS, null);
    }

    /** Whether its rows are those that sinks left, however long it takes to read them. */
    boolean isIntact() throws SQLException {
        return digest != null && matches(digest.subject());
    }

    /** Whether the sink has run ever since its last claim. */
    private boolean isRunBy(Holder holder) {
        Holder last = found.holder();
        return last != null && !last.isReleased() && last.epoch() == holder.epoch();
    }

    /** A user changes a view's columns by changing the table's too. So those that are gone or new don't count, but the key's must be there. */
    private boolean matches(DigestRow.Subject then) throws SQLException {
        if (!then.hasKeyIn(layout)) {
            return false;
        }
        List<String> left = then.columnsLeftIn(layout);
        return left.equals(then.columns())
                ? session.digests().matchesRows(layout, then, "true")
                : found.isOfThisTable() && session.digests().matchesColumns(layout, then, left);
    }

    /** For a table that matches the digest. Its written keys may be lost, or another role's. */
    private boolean hasWrittenKeys(DigestRow.Subject then) throws SQLException {
        String hash = Digest.hashOf(then.key());
        if (!session.keys().lacksARow(hash)) {
            return true;
        }
        session.excludeWriters();
        boolean stillMatches = matches(then);
        if (stillMatches) {
            session.keys().replace(hash, layout.quoted() + " t");
        }
        return stillMatches;
    }
}
