package io.freshet.sinks.postgres;

import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells under which of a table's keys a sink wrote, also after the key's columns have changed. It may read the table through.
 *
 * @param then what the last load wrote
 * @param key the present sink's
 */
record WrittenRows(TableSession session, TableLayout layout, DigestRow.Subject then, List<String> key) {
    private static final String NO_HASH = "NULL";

    /** The condition that a sink wrote the key of a row {@code t}. If the written keys don't tell, the digest may vouch for all. */
    String condition() throws SQLException {
        WrittenKeys written = session.keys();
        String hash = hash();
        if (!written.lacksARow(hash)) {
            return written.has(hash);
        }
        // The statement that deletes asks each of these again, since a row may be added meanwhile.
        String isUntouched = session.digests().hasSameWriters(layout);
        if (session.connection().holds(isUntouched)) {
            return isUntouched;
        }
        String isUnchanged = isUnchanged();
        return session.connection().holds(isUnchanged) ? isUnchanged : written.has(hash);
    }

    /**
     * That by which the written keys know a row {@code t}, or NULL. A column that was replaced, converted or restored may give anybody's
     * row a value that was once a key, so it counts only if it finds just the rows that were written.
     */
    String hash() throws SQLException {
        boolean hasKey = then.hasKeyIn(layout);
        if (!hasKey && !mayBeRenamed()) {
            return NO_HASH;
        }
        List<String> columns = hasKey ? then.key() : key;
        String hash = Digest.hashOf(columns);
        if (areThoseOfTheKey(columns) || findsWhatWasWritten(hash)) {
            return hash;
        }
        String former = hasKey && !then.keyFits(layout) ? hashInFormerTypes() : NO_HASH;
        return !former.equals(NO_HASH) && findsWhatWasWritten(former) ? former : NO_HASH;
    }

    /** Whether the key's columns have at most been converted, and each row has a written key. That is enough to take the table. */
    boolean seemAllWritten() throws SQLException {
        WrittenKeys written = session.keys();
        return then.key().stream()
                        .allMatch(column -> layout.attribute(column)
                                .filter(found -> found.id() == then.idOf(column))
                                .isPresent())
                && !session.connection()
                        .hasRows("%s t WHERE NOT %s AND NOT %s"
                                .formatted(
                                        layout.quoted(),
                                        written.has(Digest.hashOf(then.key())),
                                        written.has(hashInFormerTypes())));
    }

    /** Whether the written keys are those of the table's present columns. */
    boolean isKeyedAsThen() {
        return areThoseOfTheKey(then.key());
    }

    private boolean mayBeRenamed() {
        return key.stream()
                .allMatch(
                        column -> then.key().contains(column) || !then.columns().contains(column));
    }

    private boolean areThoseOfTheKey(List<String> columns) {
        return columns.size() == then.key().size()
                && IntStream.range(0, columns.size())
                        .allMatch(place -> isNow(then.key().get(place), columns.get(place)));
    }

    private boolean isNow(String former, String present) {
        return layout.attribute(present)
                .filter(found -> then.isNow(former, found))
                .isPresent();
    }

    private boolean findsWhatWasWritten(String hash) throws SQLException {
        String isFound = session.keys().has(hash);
        return session.connection().holds(session.digests().hasSameValues(layout, then, witnesses(), isFound))
                && !session.connection().repeats(hash, layout.quoted() + " t WHERE " + isFound);
    }

    /** The condition that the digest vouches for all rows. */
    private String isUnchanged() {
        DigestRow digests = session.digests();
        if (then.hasKeyIn(layout)) {
            return digests.hasSameKeys(layout, then)
                    + (isKeyedAsThen() ? "" : " AND " + digests.hasSameValues(layout, then, witnesses(), "true"));
        }
        List<String> left = columnsLeft();
        // The sums of several columns don't show which values went together.
        return key.size() == 1 && left.containsAll(key) ? digests.hasSameValues(layout, then, left, "true") : "false";
    }

    /** Those that have kept their types, and the key's whatever theirs. */
    private List<String> columnsLeft() {
        return then.columns().stream()
                .filter(column -> then.fit(List.of(column), layout)
                        || (key.contains(column) && layout.attribute(column).isPresent()))
                .toList();
    }

    /** The columns that must still have their values: those that have kept their types, and are not known to be replacements. */
    private List<String> witnesses() {
        return then.columns().stream()
                .filter(column -> then.fit(List.of(column), layout)
                        && !layout.attribute(column).orElseThrow().isSiblingOf(then.idOf(column)))
                .toList();
    }

    private String hashInFormerTypes() throws SQLException {
        List<String> formerValues = new ArrayList<>();
        StringBuilder losesNothing = new StringBuilder("true");
        for (String column : then.key()) {
            String value = "t." + Session.identifier(column);
            formerValues.add(value + "::" + then.types().get(then.columns().indexOf(column)));
            losesNothing.append(" AND ROW(%s::%s)::text = ROW(%s)::text"
                    .formatted(
                            formerValues.getLast(),
                            layout.attribute(column).orElseThrow().declared(),
                            value));
        }
        String hash = Digest.hashOf(formerValues.stream());
        boolean casts = session.connection()
                .attempt("SELECT count(%s), bool_and(%s) FROM %s t".formatted(hash, losesNothing, layout.quoted()));
        return casts ? "CASE WHEN %s THEN %s END".formatted(losesNothing, hash) : NO_HASH;
    }
}
