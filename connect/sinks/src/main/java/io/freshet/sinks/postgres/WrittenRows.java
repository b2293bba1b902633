package io.freshet.sinks.postgres;

import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells under which of a table's keys a sink wrote, also after the key's columns have changed. It may read the table through.
 *
 * @param then what the last load wrote
 * @param key the present sink's
 * @param isOld the condition that a row {@code t} is no younger than a sink's last transaction
 */
record WrittenRows(TableSession session, TableLayout layout, DigestRow.Subject then, List<String> key, String isOld) {
    /** The condition that a sink wrote the key of a row {@code t}. If the written keys don't tell, the digest may vouch for all. */
    String condition() throws SQLException {
        WrittenKeys written = session.keys();
        String hash = hash();
        if (!written.lacksARow(hash)) {
            return written.has(hash);
        }
        boolean hasKey = then.hasKeyIn(layout);
        // The statement that deletes asks each of these again, since a row may be added meanwhile.
        if (!then.keyFits(layout)) {
            String isUntouched = session.digests().hasSameValues(layout, then, columnsLeft(List.of()))
                    + " AND NOT EXISTS (SELECT FROM %s t WHERE NOT %s OR %s)"
                            .formatted(layout.quoted(), isOld, written.has(hash));
            if (session.connection().holds(isUntouched)) {
                return isUntouched;
            }
        }
        List<String> left = columnsLeft(key);
        String isUnchanged = hasKey
                ? session.digests().hasSameKeys(layout, then)
                : session.digests().hasSameValues(layout, then, left);
        if ((hasKey || left.containsAll(key)) && session.connection().holds(isUnchanged)) {
            return isUnchanged;
        }
        return hasKey && !then.keyFits(layout)
                ? "(" + written.has(hash) + " OR " + isWrittenInFormerTypes() + ")"
                : written.has(hash);
    }

    /** That by which the written keys know a row {@code t}. If their columns are gone, they may have been renamed to this key's. */
    String hash() {
        if (then.hasKeyIn(layout)) {
            return Digest.hashOf(then.key());
        }
        boolean mayBeRenamed = key.stream()
                .allMatch(
                        column -> then.key().contains(column) || !then.columns().contains(column));
        return mayBeRenamed ? Digest.hashOf(key) : "NULL";
    }

    /** Those that have kept their types, and these whatever theirs. */
    private List<String> columnsLeft(List<String> required) {
        return then.columns().stream()
                .filter(column -> then.fit(List.of(column), layout)
                        || (required.contains(column)
                                && layout.attribute(column).isPresent()))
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
