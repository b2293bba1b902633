package io.freshet.postgres.server;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A key that a partitioned table doesn't declare. Each partition keeps it unique, and it has all the columns that choose a partition, so
 * no two of them have the same.
 *
 * @param indexes by each leaf's oid, that of the index which keeps it unique there
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
record SharedKey(List<String> columns, Map<Long, Long> indexes) {
    /** An expression has the number 0, and so no name. */
    private static final String OTHER_CHOOSERS = """
            SELECT FROM pg_partitioned_table, unnest(partattrs::int2[]) number WHERE partrelid = ANY (%s)
              AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = partrelid AND attnum = number AND attname IN (%s))""";

    /** A partition's own NOT NULL could go unnoticed by {@link CatalogWatch}, unless its index needs it. */
    private static final String INDEXES = """
            SELECT indrelid, min(indexrelid) FROM pg_index
            WHERE indrelid = ANY (%s) AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND indnkeyatts = %d
              AND indnkeyatts = (SELECT count(*) FROM pg_attribute own JOIN pg_attribute root USING (attname)
                                 WHERE own.attrelid = indrelid AND own.attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
                                   AND root.attrelid = %d AND attname IN (%s) AND (root.attnotnull OR indisprimary OR indisreplident))
            GROUP BY 1""";

    /** @param tree the table and all its partitions, at any depth */
    static Optional<SharedKey> of(Session session, List<String> columns, long table, List<Long> tree, List<Long> leaves)
            throws SQLException {
        String names = columns.stream().map(Session::literal).collect(Collectors.joining(", "));
        if (!session.all(OTHER_CHOOSERS.formatted(Session.oids(tree), names), _ -> true)
                .isEmpty()) {
            return Optional.empty();
        }
        Map<Long, Long> indexes = session
                .all(
                        INDEXES.formatted(Session.oids(leaves), columns.size(), table, names),
                        row -> Map.entry(row.getLong(1), row.getLong(2)))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        return indexes.size() == leaves.size() ? Optional.of(new SharedKey(columns, indexes)) : Optional.empty();
    }
}
