package io.freshet.mysql.feed;

import io.freshet.mysql.server.Packets;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.table.Column;
import io.freshet.mysql.table.Followed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a stretch ends with one query, and reads the rows between its two bounds with another.
 *
 * @param from the table as a query names it, under the alias {@code t}
 */
record KeyRanges(Session session, Followed table, String from) implements KeyOrder {
    @Override
    public void read(
            @Nullable List<String> after, long size, Consumer<@Nullable List<String>> onBound, Session.RowReader rows)
            throws IOException {
        String rest = " FROM " + from + " WHERE " + (after == null ? "TRUE" : compared(after, true));
        List<String> upto = boundOf(rest, size);
        onBound.accept(upto);
        session.each(
                SELECT
                        + KeyOrder.expressions(table.keptColumns())
                        + rest
                        + (upto == null ? "" : " AND " + compared(upto, false)),
                rows);
    }

    /** Null if fewer rows are left. */
    private @Nullable List<String> boundOf(String rest, long size) throws IOException {
        List<Column> key = table.keyColumns();
        String order = table.key().stream()
                .map(part -> nameOf(part) + (part.descending() ? " DESC" : ""))
                .collect(Collectors.joining(", "));
        List<String> literals = new ArrayList<>();
        session.each(
                SELECT + KeyOrder.expressions(key) + rest + " ORDER BY " + order + " LIMIT 1 OFFSET " + (size - 1),
                row -> {
                    for (Column column : key) {
                        literals.add(column.literalOf(Packets.value(row)));
                    }
                });
        return literals.isEmpty() ? null : literals;
    }

    /** The keys beyond a bound, or else those up to it. It is spelt out, since the server uses no index to compare whole rows. */
    private String compared(List<String> bound, boolean beyond) {
        StringJoiner any = new StringJoiner(" OR ", "(", ")");
        StringBuilder same = new StringBuilder();
        for (int i = 0; i < table.key().size(); i++) {
            Followed.KeyPart part = table.key().get(i);
            String operator = (beyond == part.descending() ? " <" : " >")
                    + (!beyond && i == table.key().size() - 1 ? "= " : " ");
            any.add(same + nameOf(part) + operator + bound.get(i));
            same.append(nameOf(part)).append(" = ").append(bound.get(i)).append(" AND ");
        }
        return any.toString();
    }

    private String nameOf(Followed.KeyPart part) {
        return "t." + Session.identifier(table.columns().get(part.column()).name());
    }
}
