package io.freshet.postgres.server;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a server says of a publication.
 *
 * @param layout the tables and columns that can be followed
 * @param pages the size of each of their leaves
 * @param problems why the others can't be, each with its remedy
 * @param asText the columns that are followed as text, with their types
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
public record Publication(Layout layout, Map<Long, Long> pages, List<String> problems, List<String> asText) {
    /** The key of relation {@code c}: its replica identity's index, or else its primary key. */
    private static final String KEY = """
            ARRAY(SELECT a.attname::text FROM pg_index i, unnest(i.indkey::int2[]) WITH ORDINALITY k(number, place), pg_attribute a
                  WHERE i.indrelid = c.oid AND i.indimmediate AND i.indisvalid AND k.place <= i.indnkeyatts
                    AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END
                    AND a.attrelid = c.oid AND a.attnum = k.number ORDER BY k.place)""";

    /** Partitions that are published one by one make up their root, if they are all there. */
    private static final String LEAVES = """
            WITH published AS (
              SELECT c.oid, c.relkind, t.attnames, t.rowfilter FROM pg_publication_tables t
              JOIN pg_namespace n ON n.nspname = t.schemaname JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename
              WHERE t.pubname = %s),
            whole AS (
              SELECT root FROM (SELECT DISTINCT pg_partition_root(oid)::oid AS root FROM published) r
              WHERE NOT EXISTS (SELECT FROM pg_partition_tree(root) WHERE isleaf AND relid NOT IN (SELECT oid FROM published)))
            SELECT coalesce(w.root, p.oid), p.oid, p.attnames::text[], p.rowfilter, c.oid, c.relkind, c.relfilenode,
                   (SELECT string_agg(h.xmin::text, ' ' ORDER BY inhrelid) FROM pg_inherits h
                    WHERE inhrelid IN (SELECT pg_partition_ancestors(c.oid))),
                   c.relreplident, %s, c.relpersistence, c.oid::regclass::text,
                   pg_relation_size(c.oid) / current_setting('block_size')::int
            FROM published p LEFT JOIN whole w ON w.root = pg_partition_root(p.oid)
            LEFT JOIN LATERAL (SELECT relid FROM pg_partition_tree(p.oid) WHERE isleaf) tree ON p.relkind = 'p'
            JOIN pg_class c ON c.oid = coalesce(tree.relid, p.oid) ORDER BY 1, 5""";

    private static final String TABLES = """
            SELECT c.oid, n.nspname, c.relname, c.relkind = 'p', c.relnatts, %s,
                   concat((SELECT string_agg(r.oid::text, ' ' ORDER BY r.oid) FROM pg_publication_rel r WHERE prpubid = %2$d
                           AND prrelid IN (SELECT c.oid UNION SELECT pg_partition_ancestors(c.oid) UNION SELECT relid FROM pg_partition_tree(c.oid))),
                          '/', (SELECT s.oid FROM pg_publication_namespace s WHERE pnpubid = %2$d AND pnnspid = n.oid)),
                   has_table_privilege(c.oid, 'SELECT'), has_schema_privilege(n.oid, 'USAGE'), row_security_active(c.oid),
                   quote_ident(current_user)
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = ANY (%3$s) ORDER BY 1""";

    private static final String COLUMNS = """
            SELECT attrelid, attname, attnum, atttypid, atttypmod, a.xmin, format_type(atttypid, atttypmod), attgenerated <> '',
                   (SELECT max(array_to_string(m.attmissingval, '')) FROM pg_attribute m WHERE m.atthasmissing AND m.attname = a.attname
                    AND m.attrelid IN (SELECT a.attrelid UNION SELECT relid FROM pg_partition_tree(a.attrelid)))
            FROM pg_attribute a WHERE attrelid = ANY (%s) AND attnum > 0 AND NOT attisdropped ORDER BY 1, 3""";

    private record Header(long oid, String stamp, boolean complete) {}

    private record LeafRow(
            long table,
            long sender,
            List<String> columns,
            @Nullable String filter,
            Layout.Leaf leaf,
            String kind,
            String identity,
            List<String> key,
            boolean logged,
            String name,
            long pages) {}

    private record TableRow(
            long oid,
            String schema,
            String name,
            boolean partitioned,
            int highestColumn,
            List<String> key,
            String stamp,
            boolean readable,
            boolean schemaUsable,
            boolean hasPolicies,
            String user) {
        String sqlName() {
            return Session.identifier(schema) + "." + Session.identifier(name);
        }
    }

    private record ColumnRow(
            long table,
            String name,
            int number,
            long type,
            int modifier,
            String stamp,
            String typeName,
            boolean generated,
            @Nullable String inOlderRows) {}

    /**
     * Asks a server, which may be a standby.
     *
     * @throws SQLException also if the publication is missing, or leaves some kind of change out
     */
    public static Publication describe(Session session, String name) throws SQLException {
        Header header = headerOf(session, name);
        Map<Long, List<LeafRow>> leaves =
                session.all(LEAVES.formatted(Session.literal(name), KEY), Publication::leafRow).stream()
                        .collect(Collectors.groupingBy(LeafRow::table, TreeMap::new, Collectors.toList()));
        String oids = oids(leaves.keySet().stream());
        Map<Long, List<ColumnRow>> columns = session.all(COLUMNS.formatted(oids), Publication::columnRow).stream()
                .collect(Collectors.groupingBy(ColumnRow::table));
        Builder builder = new Builder(new Types(session), name);
        for (TableRow table : session.all(TABLES.formatted(KEY, header.oid(), oids), Publication::tableRow)) {
            builder.add(
                    table, leaves.getOrDefault(table.oid(), List.of()), columns.getOrDefault(table.oid(), List.of()));
        }
        return new Publication(
                new Layout(header.stamp(), builder.tables), builder.pages, builder.problems, builder.asText);
    }

    static String oids(Stream<Long> oids) {
        return oids.map(String::valueOf).collect(Collectors.joining(",", "'{", "}'::oid[]"));
    }

    static List<String> texts(ResultSet row, int column) throws SQLException {
        return row.getArray(column) == null
                ? List.of()
                : List.of((String[]) row.getArray(column).getArray());
    }

    private static Header headerOf(Session session, String name) throws SQLException {
        List<Header> found = session.all(
                "SELECT oid, oid || ' ' || xmin, pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE pubname = "
                        + Session.literal(name),
                row -> new Header(row.getLong(1), row.getString(2), row.getBoolean(3)));
        String quoted = Session.identifier(name);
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

    private static LeafRow leafRow(ResultSet row) throws SQLException {
        Layout.Leaf leaf =
                new Layout.Leaf(row.getLong(5), row.getLong(7), Objects.requireNonNullElse(row.getString(8), ""));
        return new LeafRow(
                row.getLong(1),
                row.getLong(2),
                texts(row, 3),
                row.getString(4),
                leaf,
                row.getString(6),
                row.getString(9),
                texts(row, 10),
                row.getString(11).equals("p"),
                row.getString(12),
                row.getLong(13));
    }

    private static TableRow tableRow(ResultSet row) throws SQLException {
        return new TableRow(
                row.getLong(1),
                row.getString(2),
                row.getString(3),
                row.getBoolean(4),
                row.getInt(5),
                texts(row, 6),
                row.getString(7),
                row.getBoolean(8),
                row.getBoolean(9),
                row.getBoolean(10),
                row.getString(11));
    }

    private static ColumnRow columnRow(ResultSet row) throws SQLException {
        return new ColumnRow(
                row.getLong(1),
                row.getString(2),
                row.getInt(3),
                row.getLong(4),
                row.getInt(5),
                row.getString(6),
                row.getString(7),
                row.getBoolean(8),
                row.getString(9));
    }

    /** Decides what of each table can be followed. */
    private static final class Builder {
        final List<Layout.Table> tables = new ArrayList<>();
        final Map<Long, Long> pages = new HashMap<>();
        final List<String> problems = new ArrayList<>();
        final List<String> asText = new ArrayList<>();
        private final Types types;
        private final String publication;

        Builder(Types types, String publication) {
            this.types = types;
            this.publication = Session.identifier(publication);
        }

        void add(TableRow table, List<LeafRow> members, List<ColumnRow> columnRows) throws SQLException {
            List<LeafRow> leaves =
                    members.stream().filter(leaf -> !leaf.kind().equals("p")).toList();
            List<Layout.Column> columns = new ArrayList<>();
            for (ColumnRow column : columnRows) {
                if (members.stream().allMatch(leaf -> leaf.columns().contains(column.name()))) {
                    map(table, column).ifPresent(columns::add);
                }
            }
            List<String> objections = objectionsTo(table, leaves, columns);
            problems.addAll(objections);
            if (objections.isEmpty()) {
                leaves.forEach(leaf -> pages.put(leaf.leaf().oid(), leaf.pages()));
                tables.add(new Layout.Table(
                        table.oid(),
                        table.schema(),
                        table.name(),
                        table.stamp(),
                        filterOf(table, members),
                        table.partitioned(),
                        table.highestColumn(),
                        columns,
                        table.key(),
                        leaves.stream().map(LeafRow::leaf).toList()));
            }
        }

        private Optional<Layout.Column> map(TableRow table, ColumnRow column) throws SQLException {
            String name = table.sqlName() + "." + Session.identifier(column.name());
            Optional<Types.Mapped> mapped = types.map(column.type(), column.modifier());
            if (mapped.isEmpty()) {
                problems.add("column " + name + " has the type " + column.typeName()
                        + ", which can't be mapped: leave it out of a column list in publication " + publication);
            } else if (mapped.get().asText()) {
                asText.add(name + " (" + column.typeName() + ")");
            }
            return mapped.map(type -> new Layout.Column(
                    column.name(), column.number(), type.type(), column.stamp(), column.inOlderRows(), type.labels()));
        }

        private static List<String> objectionsTo(TableRow table, List<LeafRow> leaves, List<Layout.Column> columns) {
            String name = table.sqlName();
            List<String> found = new ArrayList<>();
            if (!table.schemaUsable()) {
                found.add("table " + name + " can't be read: run GRANT USAGE ON SCHEMA "
                        + Session.identifier(table.schema()) + " TO " + table.user());
            }
            if (!table.readable()) {
                found.add("table " + name + " can't be read: run GRANT SELECT ON " + name + " TO " + table.user());
            }
            if (table.hasPolicies()) {
                found.add("table " + name + " has row-level security, which decoding ignores: run ALTER ROLE "
                        + table.user() + " BYPASSRLS");
            }
            if (table.key().isEmpty()) {
                found.add(
                        "table " + name
                                + " has no primary key that is checked at once: add one, or take the table out of the publication");
                return found;
            }
            for (String part : table.key()) {
                if (columns.stream()
                        .noneMatch(column ->
                                column.name().equals(part) && column.type().isComparable())) {
                    found.add("table " + name + " can't be followed without its key's column "
                            + Session.identifier(part));
                }
            }
            for (LeafRow leaf : leaves) {
                boolean identified = leaf.identity().equals("f")
                        || (!leaf.identity().equals("n") && leaf.key().containsAll(table.key()));
                if (!leaf.kind().equals("r") || !leaf.logged()) {
                    found.add("partition " + leaf.name() + " is foreign or unlogged, so its changes can't be decoded");
                } else if (!identified) {
                    found.add("table " + leaf.name() + " does not log its key: run ALTER TABLE " + leaf.name()
                            + " REPLICA IDENTITY DEFAULT");
                }
            }
            return found;
        }

        private static String filterOf(TableRow table, List<LeafRow> members) {
            String filter = members.stream()
                    .filter(leaf -> leaf.filter() != null)
                    .map(leaf -> leaf.sender() == table.oid()
                            ? leaf.filter()
                            : "(tableoid <> " + leaf.sender() + " OR " + leaf.filter() + ")")
                    .distinct()
                    .collect(Collectors.joining(" AND "));
            return filter.isEmpty() ? "true" : filter;
        }
    }
}
