package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells under which of a table's keys a sink wrote, also after the key's columns have changed. It may read the table through.
 *
 * @param then what the last load wrote
 * @param key the present sink's
 */
record WrittenRows(TableSession session, TableLayout layout, DigestRow.Subject then, List<String> key) {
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
        boolean hasKey = then.hasKeyIn(layout);
        List<String> left = columnsLeft();
        String isUnchanged = hasKey
                ? session.digests().hasSameKeys(layout, then)
                : session.digests().hasSameValues(layout, then, left);
        // The sums of several columns don't show which values went together.
        if ((hasKey || (key.size() == 1 && left.containsAll(key)))
                && session.connection().holds(isUnchanged)) {
            return isUnchanged;
        }
        return hasKey && !then.keyFits(layout) && tellsRowsApart(then.key())
                ? "(" + written.has(hash) + " OR " + isWrittenInFormerTypes() + ")"
                : written.has(hash);
    }

    /** That by which the written keys know a row {@code t}. If their columns are gone, they may have been renamed to this key's. */
    String hash() throws SQLException {
        boolean hasKey = then.hasKeyIn(layout);
        boolean mayBeRenamed = key.stream()
                .allMatch(
                        column -> then.key().contains(column) || !then.columns().contains(column));
        List<String> columns = hasKey ? then.key() : key;
        return (hasKey || mayBeRenamed) && tellsRowsApart(columns) ? Digest.hashOf(columns) : "NULL";
    }

    /** Whether the written keys are those of the table's present columns. */
    boolean isKeyedAsThen() throws SQLException {
        return then.keyFits(layout) && tellsRowsApart(then.key());
    }

    /** A column that was added in place of the key's has its default in every row, and that may once have been a key. */
    private boolean tellsRowsApart(List<String> columns) throws SQLException {
        if (layout.indexes().stream().anyMatch(index -> index.columns().containsAll(columns))) {
            return true;
        }
        String hash = Digest.hashOf(columns);
        String isUniform = columns.stream()
                .map(column -> "min(%1$s) = max(%1$s)".formatted(Digest.hashOf(List.of(column))))
                .collect(joining(" OR "));
        return !session.connection()
                .hasRows("%s t HAVING (%s) AND count(DISTINCT %s) < count(*)"
                        .formatted(layout.quoted(), isUniform, hash));
    }

    /** Those that have kept their types, and the key's whatever theirs. */
    private List<String> columnsLeft() {
        return then.columns().stream()
                .filter(column -> then.fit(List.of(column), layout)
                        || (key.contains(column) && layout.attribute(column).isPresent()))
                .toList();
    }

    private String isWrittenInFormerTypes() throws SQLException {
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
        return casts ? losesNothing + " AND " + session.keys().has(hash) : "false";
    }
}
