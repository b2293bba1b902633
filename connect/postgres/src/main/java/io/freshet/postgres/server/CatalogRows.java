package io.freshet.postgres.server;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a server's catalog that concern a publication. PostgreSQL's own views and functions for this lock each
 * table, and so would wait for as long as any one is being altered. These queries lock none.
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
record CatalogRows(Session session) {
    /** Lower oids are the system's own. */
    private static final int FIRST_USER_OID = 16384;

    private static final String HEADER = """
            SELECT oid, oid || ' ' || xmin, pubinsert AND pubupdate AND pubdelete AND pubtruncate, puballtables, pubviaroot,
                   to_jsonb(p) ->> 'pubgencols' = 's', current_setting('server_version_num')::int / 10000, quote_ident(current_user)
            FROM pg_publication p WHERE pubname = %s""";

    private static final String NODES = """
            SELECT c.oid, relkind, relpersistence = 'p',
                   relispartition AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND inhdetachpending), c.oid::regclass::text,
                   ARRAY(SELECT inhparent::text FROM pg_inherits WHERE inhrelid = c.oid AND NOT inhdetachpending ORDER BY inhseqno),
                   CASE WHEN %3$b AND c.oid IN (SELECT unnest(ARRAY[inhparent, inhrelid]) FROM pg_inherits WHERE inhdetachpending) THEN '%4$s'
                        ELSE (SELECT string_agg(xmin::text, ' ') FROM pg_inherits WHERE inhrelid = c.oid AND relispartition) END,
                   (SELECT s.oid || ' ' || s.xmin || ' ' || d.xmin FROM pg_publication_namespace s, pg_depend d
                    WHERE pnpubid = %1$d AND pnnspid = relnamespace AND classid = 'pg_class'::regclass AND objid = c.oid
                      AND refclassid = 'pg_namespace'::regclass),
                   r.oid, r.xmin, r.prattrs::int2[]::text[],
                   ARRAY(SELECT (regexp_matches(r.prqual::text, ':varattno (\\d+)', 'g'))[1]), r.prqual IS NOT NULL
            FROM pg_class c LEFT JOIN pg_publication_rel r ON prpubid = %1$d AND prrelid = c.oid
            WHERE relkind IN ('r', 'p', 'f') AND relpersistence <> 't' AND c.oid >= %2$d ORDER BY 1""";

    private static final String TABLES = """
            SELECT c.oid, nspname, relname, c.xmin || ' ' || n.xmin, relnatts, relreplident,
                   ARRAY(SELECT a.attname::text FROM pg_index i, unnest(i.indkey::int2[]) WITH ORDINALITY k(number, place), pg_attribute a
                         WHERE i.indrelid = c.oid AND i.indimmediate AND i.indisvalid AND k.place <= i.indnkeyatts
                           AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END
                           AND a.attrelid = c.oid AND a.attnum = k.number ORDER BY k.place),
                   relfilenode, reltoastrelid,
                   EXISTS (SELECT FROM pg_index JOIN pg_class x ON x.oid = indexrelid
                           WHERE indrelid = c.oid AND x.relfilenode::int8 = c.relfilenode::int8 + 1),
                   has_table_privilege(c.oid, 'SELECT') IS NOT FALSE, has_schema_privilege(n.oid, 'USAGE') IS NOT FALSE, row_security_active(c.oid),
                   reltablespace,
                   ARRAY(SELECT a.attname::text FROM pg_constraint k JOIN pg_attribute a ON attrelid = conrelid AND attnum = ANY (conkey)
                         WHERE conrelid = c.oid AND contype = 'p' AND NOT condeferrable ORDER BY attnum),
                   (SELECT xmin FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = c.reltype
                      AND refclassid = 'pg_class'::regclass AND deptype = 'i'),
                   (SELECT indexrelid FROM pg_index WHERE indrelid = c.oid
                      AND CASE c.relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END)
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (%s)""";

    private static final String COLUMNS = """
            SELECT attrelid, attname, attnum, atttypid, atttypmod, attcollation, attndims, xmin, attgenerated,
                   CASE WHEN atthasmissing THEN array_to_string(attmissingval, '') END, format_type(atttypid, atttypmod)
            FROM pg_attribute WHERE attrelid = ANY (%s) AND attnum > 0 AND NOT attisdropped ORDER BY 1, 3""";

    /** Each of the user's types with every type within it, at any depth, and the stamps of that one's labels or fields. */
    private static final String TYPES = """
            WITH RECURSIVE within(whole, part) AS (
              SELECT oid, oid FROM pg_type WHERE oid = ANY (%1$s) AND oid >= %2$d
              UNION SELECT whole, inner_type FROM within, LATERAL (%3$s) i(inner_type)
              WHERE inner_type >= %2$d)
            SELECT whole, part, typrelid,
                   ARRAY(SELECT oid || ' ' || xmin FROM pg_enum WHERE enumtypid = part
                         UNION ALL SELECT attrelid || ' ' || attnum || ' ' || xmin FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
                         ORDER BY 1)
            FROM within JOIN pg_type t ON t.oid = part ORDER BY 1, 2""";

    /** @param sendsGenerated whether stored generated columns are published */
    record Header(
            long oid,
            String stamp,
            boolean complete,
            boolean allTables,
            boolean viaRoot,
            boolean sendsGenerated,
            int version,
            String user) {}

    /**
     * Any table of the database.
     *
     * @param attachment the stamp of its being a partition, or {@link Families#DETACHING}
     * @param inSchema the stamp of its being in a published schema, if it is
     */
    record Node(
            long oid,
            String kind,
            boolean logged,
            boolean isPartition,
            String name,
            List<Long> parents,
            @Nullable String attachment,
            @Nullable String inSchema,
            @Nullable Entry entry) {
        boolean isPartitioned() {
            return kind.equals("p");
        }
    }

    /**
     * A table's own entry in the publication.
     *
     * @param columns its column list, or nothing
     * @param filtered the columns that its row filter reads
     */
    record Entry(long oid, String stamp, List<Long> columns, List<Long> filtered, boolean hasFilter) {}

    /**
     * @param key the columns of its replica identity's index, or else of its primary key
     * @param primaryKey those of its primary key, if that is checked at once
     * @param birth the stamp of its row type's dependency on it, which no DDL alters
     * @param keyIndex the oid of the index behind {@code key}, or 0
     */
    record TableRow(
            long oid,
            String schema,
            String name,
            String stamp,
            int highestColumn,
            String identity,
            List<String> key,
            Layout.Storage storage,
            boolean readable,
            boolean schemaUsable,
            boolean hasPolicies,
            List<String> primaryKey,
            long birth,
            long keyIndex) {
        String sqlName() {
            return Session.identifier(schema) + "." + Session.identifier(name);
        }

        boolean logsWholeRows() {
            return identity.equals("f");
        }

        /** PostgreSQL refuses to update or delete the rows of such a table while it is published. */
        boolean logsNothing() {
            return identity.equals("n") || (!logsWholeRows() && key.isEmpty());
        }
    }

    /** @param generated empty, {@code s} for stored or {@code v} for virtual */
    record ColumnRow(
            long table,
            String name,
            int number,
            long type,
            int modifier,
            long collation,
            int dimensions,
            String stamp,
            String generated,
            @Nullable String inOlderRows,
            String typeName) {}

    /** @param fields the relation that holds a composite's fields, or 0 */
    record TypePart(long whole, long part, long fields, List<String> stamps) {}

    /** @throws SQLException also if the publication is missing, or leaves some kind of change out */
    Header header(String publication) throws SQLException {
        List<Header> found = session.all(
                HEADER.formatted(Session.literal(publication)),
                row -> new Header(
                        row.getLong(1),
                        row.getString(2),
                        row.getBoolean(3),
                        row.getBoolean(4),
                        row.getBoolean(5),
                        row.getBoolean(6),
                        row.getInt(7),
                        row.getString(8)));
        String quoted = Session.identifier(publication);
        if (found.isEmpty()) {
            throw new SQLException("there is no publication " + quoted + ": run CREATE PUBLICATION " + quoted
                    + " FOR TABLE ... on the primary");
        }
        if (!found.getFirst().complete()) {
            throw new SQLException("the publication leaves some changes out: run ALTER PUBLICATION " + quoted
                    + " SET (publish = 'insert, update, delete, truncate')");
        }
        return found.getFirst();
    }

    /** See {@link Layout.Birth#database}. */
    @Nullable
    String database() throws SQLException {
        OptionalLong system = session.systemId();
        return system.isPresent()
                ? system.getAsLong() + " "
                        + session.one(
                                "SELECT oid FROM pg_database WHERE datname = current_database()", row -> row.getLong(1))
                : null;
    }

    List<Node> nodes(Header header) throws SQLException {
        return session.all(
                NODES.formatted(header.oid(), FIRST_USER_OID, header.viaRoot(), Families.DETACHING),
                row -> new Node(
                        row.getLong(1),
                        row.getString(2),
                        row.getBoolean(3),
                        row.getBoolean(4),
                        row.getString(5),
                        numbers(row, 6),
                        row.getString(7),
                        row.getString(8),
                        row.getLong(9) == 0
                                ? null
                                : new Entry(
                                        row.getLong(9),
                                        row.getString(10),
                                        numbers(row, 11),
                                        numbers(row, 12),
                                        row.getBoolean(13))));
    }

    List<TableRow> tables(Collection<Long> oids) throws SQLException {
        return session.all(
                TABLES.formatted(Session.oids(oids)),
                row -> new TableRow(
                        row.getLong(1),
                        row.getString(2),
                        row.getString(3),
                        row.getString(4),
                        row.getInt(5),
                        row.getString(6),
                        texts(row, 7),
                        new Layout.Storage(row.getLong(8), row.getLong(9), row.getBoolean(10), row.getLong(14)),
                        row.getBoolean(11),
                        row.getBoolean(12),
                        row.getBoolean(13),
                        texts(row, 15),
                        row.getLong(16),
                        row.getLong(17)));
    }

    List<ColumnRow> columns(Collection<Long> oids) throws SQLException {
        return session.all(
                COLUMNS.formatted(Session.oids(oids)),
                row -> new ColumnRow(
                        row.getLong(1),
                        row.getString(2),
                        row.getInt(3),
                        row.getLong(4),
                        row.getInt(5),
                        row.getLong(6),
                        row.getInt(7),
                        row.getString(8),
                        row.getString(9),
                        row.getString(10),
                        row.getString(11)));
    }

    List<TypePart> typeParts(Collection<Long> oids) throws SQLException {
        return session.all(
                TYPES.formatted(Session.oids(oids), FIRST_USER_OID, Types.INNER_TYPES),
                row -> new TypePart(row.getLong(1), row.getLong(2), row.getLong(3), texts(row, 4)));
    }

    static List<String> texts(ResultSet row, int column) throws SQLException {
        return row.getArray(column) == null
                ? List.of()
                : List.of((String[]) row.getArray(column).getArray());
    }

    static List<Long> numbers(ResultSet row, int column) throws SQLException {
        return texts(row, column).stream().map(Long::valueOf).toList();
    }
}
