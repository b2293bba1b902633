package io.freshet.mysql.table;

import io.freshet.connect.api.Keys;
import io.freshet.connect.api.Part;
import io.freshet.core.Check;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.List;

/**
 * One copy of a table.
 *
 * @param columns all that MySQL has, in its order. Freshet's table has those that are not left out.
 * @param since the transactions that the server had executed before it described the table. The copy's chunks see them all, so the stream
 *     leaves them out. Any later DDL makes another copy, so this one never meets a row of another shape.
 * @param rows the server's guess
 * @param cascades whether a foreign key can change its rows
 * @param storesGenerated whether it has a stored generated column
 */
public record Followed(
        TableDef table,
        List<Column> columns,
        List<KeyPart> key,
        String since,
        long rows,
        boolean cascades,
        boolean storesGenerated) {
    static final Part WHOLE = new Part(Keys.WHOLE, 0, false, List.of(new Part.Segment(0, 0, true)));

    /** The column is counted among all of MySQL's. */
    public record KeyPart(int column, boolean descending) {}

    public long id() {
        return table.id();
    }

    public String name() {
        return table.name();
    }

    public List<Column> keptColumns() {
        return columns.stream()
                .filter(column -> column.kind() != Column.Kind.LEFT_OUT)
                .toList();
    }

    public List<Column> keyColumns() {
        return key.stream().map(part -> columns.get(part.column())).toList();
    }

    /** Whether views may be reading it, so that a new snapshot gives them only the difference. */
    public boolean isCopiedBeside() {
        return table.copiedAt() != Upstream.COPYING;
    }

    Upstream upstream() {
        return Check.notNull(table.upstream(), "the table's upstream");
    }

    Followed with(TableDef other) {
        return new Followed(other, columns, key, since, rows, cascades, storesGenerated);
    }

    /** Whether rows that were stored for the other are as this one would store them, under the same keys. */
    boolean isShapedLike(Followed other) {
        return columns.equals(other.columns)
                && key.equals(other.key)
                && table.columns().equals(other.table.columns());
    }
}
