package io.freshet.e2e.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A table as PostgreSQL's catalog has it just now.
 *
 * @param columns the first is always the key, or what would be one
 * @param members its partitions but for the default one, or its children
 */
record UpstreamTable(long oid, String name, List<Column> columns, List<String> members, boolean published) {
    record Column(int number, String name, String type) {
        boolean isNumeric() {
            return type.matches("integer|bigint|numeric.*");
        }
    }

    /** The one with this oid, or else with this name. */
    static Optional<UpstreamTable> find(Connection upstream, long oid, String name) throws SQLException {
        List<String> found = Following.rows(upstream, """
                SELECT oid, oid::regclass, relpersistence = 'p' AND (
                  (SELECT puballtables FROM pg_publication) OR oid IN (SELECT prrelid FROM pg_publication_rel)
                  OR relnamespace IN (SELECT pnnspid FROM pg_publication_namespace))
                FROM pg_class c WHERE oid = %d OR relname = '%s' ORDER BY oid <> %1$d LIMIT 1""".formatted(oid, name));
        if (found.isEmpty()) {
            return Optional.empty();
        }
        String[] table = found.getFirst().split("\\|", -1);
        List<Column> columns = Following.rows(
                        upstream,
                        "SELECT attnum, attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped AND attrelid = "
                                + table[0])
                .stream()
                .map(row -> row.split("\\|", -1))
                .map(row -> new Column(Integer.parseInt(row[0]), row[1], row[2]))
                .sorted(Comparator.comparingInt(Column::number))
                .toList();
        List<String> members = Following.rows(
                upstream,
                "SELECT inhrelid::regclass FROM pg_inherits WHERE inhrelid::regclass::text NOT LIKE '%rest' AND inhparent = "
                        + table[0]);
        return Optional.of(
                new UpstreamTable(Long.parseLong(table[0]), table[1], columns, members, table[2].equals("t")));
    }

    String key() {
        return columns.getFirst().name();
    }

    List<Column> others() {
        return columns.subList(1, columns.size());
    }
}
