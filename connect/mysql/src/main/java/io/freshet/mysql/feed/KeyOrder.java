package io.freshet.mysql.feed;

import io.freshet.mysql.server.Session;
import io.freshet.mysql.table.Column;
import io.freshet.mysql.table.Followed;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A way to read a table in the order of its primary key, a stretch at a time. A key is given as a literal for each of its columns. */
interface KeyOrder {
    /** DDL waits for a query, and everybody else waits for that. */
    String SELECT = "SELECT /*+ MAX_EXECUTION_TIME(5000) */ ";

    /**
     * Reads about so many rows, with the table's kept columns.
     *
     * @param after null for the first
     * @param onBound is first told the last key, or null if these are all that are left
     */
    void read(@Nullable List<String> after, long size, Consumer<@Nullable List<String>> onBound, Session.RowReader rows)
            throws IOException;

    /**
     * The server finds a range in its index only if the index has the order of the comparisons. A prefix sorts otherwise than its whole
     * value, and enums and sets have no ranges. Those are walked, unless the walk can't see a column of the key, or shows two values
     * alike, as with an empty label.
     *
     * @param mostBytes that a walk may pass
     */
    static KeyOrder of(Session session, String database, Followed table, int mostBytes) throws IOException {
        List<List<String>> parts =
                session.rows("""
                SELECT SUB_PART, (SELECT EXTRA FROM information_schema.COLUMNS c
                                  WHERE TABLE_SCHEMA = %1$s AND TABLE_NAME = %2$s AND c.COLUMN_NAME = s.COLUMN_NAME)
                FROM information_schema.STATISTICS s
                WHERE INDEX_NAME = 'PRIMARY' AND TABLE_SCHEMA = %1$s AND TABLE_NAME = %2$s""".formatted(Session.literal(database), Session.literal(table.name())));
        List<Column.Kind> kinds = table.keyColumns().stream().map(Column::kind).toList();
        boolean hasPrefix = parts.stream().anyMatch(part -> !part.getFirst().isEmpty());
        boolean hasRanges = !hasPrefix
                && !kinds.contains(Column.Kind.SET)
                && !kinds.subList(0, kinds.size() - 1).contains(Column.Kind.ENUM);
        String name = Session.identifier(database) + "." + Session.identifier(table.name());
        return hasRanges
                        || table.keyColumns().stream()
                                .anyMatch(column -> column.labels().contains(""))
                        || parts.stream().anyMatch(part -> part.getLast().contains("INVISIBLE"))
                ? new KeyRanges(session, table, name + (hasPrefix ? " t USE INDEX ()" : " t FORCE INDEX (PRIMARY)"))
                : new KeyWalk(session, table, name, hasPrefix, mostBytes);
    }

    static String expressions(List<Column> columns) {
        return columns.stream().map(Column::expression).collect(Collectors.joining(", "));
    }
}
