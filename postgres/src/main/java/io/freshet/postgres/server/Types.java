package io.freshet.postgres.server;

import io.freshet.expr.SqlType;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Maps a server's types to Freshet's. */
final class Types {
    /** Types that Freshet lacks, and whose equal values have equal text. */
    private static final Set<String> AS_TEXT = Set.of(
            "inet",
            "cidr",
            "macaddr",
            "macaddr8",
            "money",
            "bit",
            "varbit",
            "timetz",
            "xml",
            "tsvector",
            "tsquery",
            "jsonpath",
            "pg_lsn",
            "xid8",
            "ltree",
            "hstore",
            "vector",
            "point",
            "line",
            "lseg",
            "box",
            "path",
            "polygon",
            "circle",
            "geometry",
            "geography");
    /** Enums, ranges and multiranges. */
    private static final Set<String> KINDS_AS_TEXT = Set.of("e", "r", "m");

    /** @param asText whether the values are only the server's text for them */
    record Mapped(SqlType type, boolean asText, List<String> labels) {}

    private record Entry(String name, String kind, long base, int modifier, long element, List<String> labels) {}

    private final Session session;
    private final Map<Long, Entry> entries = new HashMap<>();

    Types(Session session) {
        this.session = session;
    }

    /** The type's counterpart, or nothing if text would compare or read differently, as a composite's or citext's. */
    Optional<Mapped> map(long oid, int modifier) throws SQLException {
        SqlType same = SqlType.ofOid((int) oid).orElse(null);
        if (same != null) {
            SqlType scalar = new SqlType((same.isArray() ? same.elementType() : same).kind(), modifier, null);
            return Optional.of(new Mapped(same.isArray() ? scalar.array() : scalar, false, List.of()));
        }
        Entry entry = entryOf(oid);
        if (entry.kind().equals("d")) {
            return map(entry.base(), entry.modifier());
        }
        if (entry.element() != 0) {
            return map(entry.element(), modifier)
                    .filter(element -> !element.type().isArray())
                    .map(element -> new Mapped(element.type().array(), element.asText(), element.labels()));
        }
        return AS_TEXT.contains(entry.name()) || KINDS_AS_TEXT.contains(entry.kind())
                ? Optional.of(new Mapped(SqlType.TEXT, true, entry.labels()))
                : Optional.empty();
    }

    private Entry entryOf(long oid) throws SQLException {
        Entry entry = entries.get(oid);
        if (entry == null) {
            entry = session.one(
                    """
                    SELECT typname, typtype, typbasetype, typtypmod,
                           (SELECT e.oid FROM pg_type e WHERE e.typarray = t.oid AND e.oid = t.typelem AND e.typdelim = ','),
                           ARRAY(SELECT oid || ' ' || enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY oid)
                    FROM pg_type t WHERE oid =\s""" + oid,
                    row -> new Entry(
                            row.getString(1),
                            row.getString(2),
                            row.getLong(3),
                            row.getInt(4),
                            row.getLong(5),
                            Publication.texts(row, 6)));
            entries.put(oid, entry);
        }
        return entry;
    }
}
