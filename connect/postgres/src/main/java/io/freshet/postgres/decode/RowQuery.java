package io.freshet.postgres.decode;

import io.freshet.core.Check;
import io.freshet.postgres.server.CodePage;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.copy.CopyOut;

/**
 * Reads rows of one relation with {@code COPY}.
 *
 * @param from what follows FROM
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
public record RowQuery(Session session, String from, long oid) {

    /**
     * A query can name a table only by its name, and no lock keeps a schema from being renamed. So the query itself checks which
     * table it has found, by the type of its rows. The server does that once, before it reads any.
     */
    private static final String COPY = """
            COPY (SELECT %1$s FROM %2$s t WHERE %3$s
              AND CASE WHEN pg_typeof(CASE WHEN false THEN t.* END) = (SELECT reltype FROM pg_class WHERE oid = %4$d) THEN true
                ELSE ('another table has taken the name ' || (SELECT '') || pg_typeof(CASE WHEN false THEN t.* END))::boolean END)
            TO STDOUT%5$s""";

    /** An extension's operator is not on the search path, and no other would find a row by its index. A domain has its base type's. */
    private static final String COLUMNS = """
            SELECT attnum, attname, coalesce((
                SELECT 'OPERATOR(' || oprnamespace::regnamespace || '.' || oprname || ')'
                FROM pg_opclass JOIN pg_am m ON m.oid = opcmethod
                  JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = opcintype AND amoprighttype = opcintype
                  JOIN pg_operator o ON o.oid = amopopr
                WHERE opcintype IN (WITH RECURSIVE bases(type) AS (
                    SELECT atttypid UNION SELECT typbasetype FROM pg_type JOIN bases ON oid = type) TABLE bases)
                  AND opcdefault AND amname = 'btree' AND amopstrategy = 3
                  AND has_schema_privilege(oprnamespace, 'USAGE')), '=')
            FROM pg_attribute WHERE attrelid = %d AND attnum > 0""";

    /** For a whole table, under the name by which it was described. */
    public static RowQuery of(Session session, Layout.Table table) {
        return new RowQuery(session, table.from(), table.oid());
    }

    /**
     * Reads the rows that meet a condition, in which the relation is called {@code t}.
     *
     * @param lines takes each in COPY's text format. If it gives false, the session is closed.
     */
    public void read(List<String> columns, String condition, Predicate<byte[]> lines) throws SQLException {
        CopyFrames frames = select(columns, condition);
        for (byte[] line = frames.nextLine(); line != null; line = frames.nextLine()) {
            if (!lines.test(line)) {
                session.abort();
                return;
            }
        }
    }

    /** Starts to read these columns of such rows. */
    CopyFrames select(List<String> columns, String condition) throws SQLException {
        CopyOut lines = session.copies()
                .copyOut(COPY.formatted(
                        columns.stream()
                                .map(name -> "t." + Session.identifier(name))
                                .collect(Collectors.joining(", ")),
                        from,
                        condition,
                        oid,
                        CodePage.of(session.encoding()) == null ? "" : " (ENCODING 'SQL_ASCII')"));
        return new CopyFrames(session, lines);
    }

    /**
     * The condition that a row of the table has one of these keys. The first row of its list gives the others their types.
     * Like that list, a CASE turns a domain into its base type, which one over an enum needs. The planner then drops it.
     *
     * @param keys each as the texts of its columns
     */
    public static String hasOneOf(Session session, Layout.Table table, List<String> key, List<List<String>> keys)
            throws SQLException {
        record Column(int number, String name, String equality) {}
        Map<String, Column> present = session
                .all(
                        COLUMNS.formatted(table.oid()),
                        row -> new Column(row.getInt(1), row.getString(2), row.getString(3)))
                .stream()
                .collect(Collectors.toMap(Column::name, column -> column));
        for (Layout.Column described : table.columns()) {
            Column column = present.get(described.name());
            if (column == null || column.number() != described.number()) {
                throw new SQLException("its columns have been renamed");
            }
        }
        return "EXISTS (SELECT FROM (VALUES %s) k WHERE %s)"
                .formatted(
                        Stream.concat(
                                        Stream.of(key.stream()
                                                .map(name ->
                                                        "(NULL::" + table.sqlName() + ")." + Session.identifier(name))),
                                        keys.stream().map(each -> each.stream().map(Session::literal)))
                                .map(values -> values.collect(Collectors.joining(", ", "(", ")")))
                                .collect(Collectors.joining(", ")),
                        IntStream.range(0, key.size())
                                .mapToObj(i -> "CASE WHEN true THEN t.%s END %s k.column%d"
                                        .formatted(
                                                Session.identifier(key.get(i)),
                                                Check.notNull(present.get(key.get(i)), "the column")
                                                        .equality(),
                                                i + 1))
                                .collect(Collectors.joining(" AND ")));
    }
}
