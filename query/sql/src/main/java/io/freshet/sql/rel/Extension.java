package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.plan.SortKey;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gives expressions columns of their own, for the operators that sort or partition by columns only. */
public final class Extension {
    private final Rel input;
    private final BitSet existing;
    private final ColumnIds ids;
    private final Map<Expr, Column> added = new LinkedHashMap<>();

    public Extension(Rel input, ColumnIds ids) {
        this.input = input;
        this.existing = input.columnSet();
        this.ids = ids;
    }

    public Column column(Expr value) {
        if (value instanceof Column column && existing.get(column.index())) {
            return column;
        }
        Column column = added.computeIfAbsent(value, _ -> ids.freshFor(value));
        existing.set(column.index());
        return column;
    }

    public List<Column> columns(List<? extends Expr> values) {
        return values.stream().map(this::column).distinct().toList();
    }

    public List<SortKey> keys(List<Sort> order) {
        return Lists.map(order, sort -> sort.at(orderedColumn(sort.value()).index()));
    }

    /** The column that {@link #keys} gives for a value. */
    public Column orderedColumn(Expr value) {
        // The added columns are computed together, so none can read another.
        return column(Exprs.ordered(added.entrySet().stream()
                .filter(entry -> entry.getValue().equals(value))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(value)));
    }

    /** The input with every column that has been asked for so far. */
    public Rel rel() {
        return input.extend(List.copyOf(added.keySet()), List.copyOf(added.values()));
    }
}
