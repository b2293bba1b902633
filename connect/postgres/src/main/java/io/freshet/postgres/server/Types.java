package io.freshet.postgres.server;

import io.freshet.expr.Collation;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Maps a server's types to Freshet's. Every type has a counterpart, if only one that holds the server's text. */
final class Types {
    /** A query for the types that the type with the oid {@code part} is directly made of. It may also give 0. */
    static final String INNER_TYPES = """
            SELECT unnest(ARRAY[typbasetype, typelem]) FROM pg_type WHERE oid = part
            UNION ALL SELECT rngsubtype FROM pg_range WHERE part IN (rngtypid, rngmultitypid)
            UNION ALL SELECT atttypid FROM pg_type o JOIN pg_attribute ON attrelid = o.typrelid WHERE o.oid = part AND attnum > 0""";

    /** Types that Freshet lacks, and whose values are equal exactly when their texts are. */
    private static final Set<String> EXACT_TEXT = Set.of(
            "macaddr",
            "macaddr8",
            "bit",
            "varbit",
            "timetz",
            "pg_lsn",
            "tid",
            "ltree",
            "hstore",
            "int4multirange",
            "int8multirange",
            "datemultirange",
            "tsmultirange",
            "tstzmultirange");

    /** @param extension the one that defines it, or null */
    private record Entry(
            String schema,
            String name,
            String kind,
            long base,
            int modifier,
            int dimensions,
            long element,
            @Nullable String extension,
            List<String> labels,
            List<Long> labelIds,
            boolean holdsNames,
            boolean hasOwnDelimiter) {}

    private final Session session;
    private final ServerCollations collations;
    private final Map<Long, Entry> entries = new HashMap<>();
    private TypeDetail.@Nullable Currency currency;

    Types(Session session) {
        this.session = session;
        this.collations = new ServerCollations(session);
    }

    /** The type of a column with these fields in {@code pg_attribute}. */
    SqlType map(long oid, int modifier, long collation, int dimensions) throws SQLException {
        SqlType type = typeOf(oid, modifier, dimensions);
        return type.isCollatable() ? type.with(collations.ofColumn(collation)) : type;
    }

    /** The database's, or null for C. */
    @Nullable
    Collation defaultCollation() throws SQLException {
        return collations.ofDatabase().equals(Collation.C) ? null : collations.ofDatabase();
    }

    /** The database's, or null for UTF-8. */
    @Nullable
    String encoding() throws SQLException {
        return session.encoding().equals("UTF8") ? null : session.encoding();
    }

    private SqlType typeOf(long oid, int modifier, int dimensions) throws SQLException {
        // The OIDs that Freshet gives to an extension's type may be any other type's here.
        SqlType same = SqlType.ofOid((int) oid)
                .filter(type -> type.scalar().kind() != TypeKind.CITEXT)
                .filter(type -> !type.scalar().kind().isFollowedAsText())
                .orElse(null);
        if (same != null && !(same.isArray() && dimensions > 1)) {
            SqlType scalar = completed(new SqlType(same.scalar().kind(), modifier, null));
            return same.isArray() ? scalar.array() : scalar;
        }
        Entry entry = entryOf(oid);
        if (entry.kind().equals("d")) {
            return typeOf(entry.base(), entry.modifier(), entry.dimensions());
        }
        if (entry.element() != 0) {
            SqlType element = typeOf(entry.element(), modifier, 0);
            return element.isArray() || dimensions > 1
                    ? opaque(entry, element + "[]".repeat(element.isArray() ? 1 : dimensions), false, false)
                    : element.array();
        }
        if (entry.kind().equals("e")) {
            return SqlType.of(TypeKind.ENUM)
                    .withDetail(
                            new TypeDetail.Enumeration(entry.schema(), entry.name(), entry.labels(), entry.labelIds()));
        }
        if (entry.name().equals("citext") && "citext".equals(entry.extension())) {
            return completed(SqlType.of(TypeKind.CITEXT));
        }
        boolean known = entry.schema().equals("pg_catalog") || entry.name().equals(entry.extension());
        return opaque(entry, entry.name(), entry.kind().equals("c"), known && EXACT_TEXT.contains(entry.name()));
    }

    private static SqlType opaque(Entry entry, String name, boolean composite, boolean exactEquality) {
        return SqlType.of(TypeKind.OPAQUE)
                .withDetail(new TypeDetail.Opaque(
                        entry.schema(),
                        name,
                        composite,
                        exactEquality,
                        entry.holdsNames() ? true : null,
                        entry.hasOwnDelimiter() ? true : null));
    }

    /** With what its values mean in this database, where that is not what they mean in Freshet's own tables. */
    private SqlType completed(SqlType type) throws SQLException {
        if (type.kind() == TypeKind.MONEY) {
            currency = currency != null ? currency : Currencies.of(session);
            return currency.equals(TypeDetail.Currency.C) ? type : type.withDetail(currency);
        }
        if (type.kind() == TypeKind.CITEXT || type.kind() == TypeKind.JSONB) {
            Collation ofDatabase = defaultCollation();
            return ofDatabase == null ? type : type.withDetail(new TypeDetail.DatabaseCollation(ofDatabase));
        }
        return type;
    }

    private Entry entryOf(long oid) throws SQLException {
        Entry entry = entries.get(oid);
        if (entry == null) {
            entry = session.one(
                    """
                    SELECT nspname, typname, typtype, typbasetype, typtypmod, typndims,
                           (SELECT e.oid FROM pg_type e WHERE e.typarray = t.oid AND e.oid = t.typelem AND e.typdelim = ','),
                           (SELECT extname FROM pg_depend JOIN pg_extension x ON x.oid = refobjid
                            WHERE classid = 'pg_type'::regclass AND objid = t.oid AND deptype = 'e'),
                           ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
                           ARRAY(SELECT oid::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
                           nspname <> 'pg_catalog' AND EXISTS (
                             WITH RECURSIVE within(part) AS (
                               SELECT t.oid UNION SELECT inner_type FROM within, LATERAL (%s) i(inner_type))
                             SELECT FROM within JOIN pg_type p ON p.oid = part
                             WHERE p.typnamespace = 'pg_catalog'::regnamespace AND p.typname ~ '^(reg|aclitem)'),
                           typdelim <> ','
                    FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE t.oid = %s""".formatted(INNER_TYPES, oid),
                    row -> new Entry(
                            row.getString(1),
                            row.getString(2),
                            row.getString(3),
                            row.getLong(4),
                            row.getInt(5),
                            row.getInt(6),
                            row.getLong(7),
                            row.getString(8),
                            CatalogRows.texts(row, 9),
                            CatalogRows.numbers(row, 10),
                            row.getBoolean(11),
                            row.getBoolean(12)));
            entries.put(oid, entry);
        }
        return entry;
    }
}
