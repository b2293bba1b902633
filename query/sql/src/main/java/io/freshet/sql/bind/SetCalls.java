package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The set-returning functions of a select list. Each stands for a column of its array's elements, until the rows are expanded. */
final class SetCalls {
    private final Map<Expr, Column> elements = new LinkedHashMap<>();
    private final Set<Expr> expanded = new HashSet<>();

    Column element(Expr array, ColumnIds ids) {
        return elements.computeIfAbsent(
                array, _ -> ids.madeFrom(List.of(array), array.type().elementType()));
    }

    /** The columns of all the calls so far. */
    List<Expr> columns() {
        return List.copyOf(elements.values());
    }

    /** The value, if it holds no set-returning function. */
    Expr refuse(Expr value, String construct) {
        if (!elements.isEmpty()) {
            refuse(Exprs.columns(value), construct);
        }
        return value;
    }

    void refuse(BitSet used, String construct) {
        if (ColumnIds.usedBy(elements.values()).intersects(used)) {
            throw SqlException.unsupported("a set-returning function in " + construct);
        }
    }

    /** Takes the calls that these columns need, directly or as arguments. They map arrays to their elements. */
    Map<Expr, Column> take(BitSet used, Context context) {
        Map<Expr, Column> taken = new LinkedHashMap<>();
        for (Map.Entry<Expr, Column> call : List.copyOf(elements.entrySet()).reversed()) {
            if (used.get(call.getValue().index()) && expanded.add(call.getKey())) {
                taken.put(call.getKey(), call.getValue());
                used.or(context.subqueries.needs(List.of(call.getKey()), Rel.UNIT));
            }
        }
        return taken;
    }

    /** Expands the calls in step, as PostgreSQL does, and those that take others' results after them. */
    static Rel expand(
            Rel input,
            List<Expr> arrays,
            List<Column> columns,
            Context context,
            @Nullable LateResults late,
            Consumer<Column> places) {
        if (arrays.isEmpty()) {
            return input;
        }
        BitSet pending = ColumnIds.usedBy(columns);
        Map<Boolean, List<Integer>> waits = IntStream.range(0, arrays.size())
                .boxed()
                .collect(Collectors.partitioningBy(i ->
                        context.subqueries.needs(List.of(arrays.get(i)), input).intersects(pending)));
        List<Integer> ready = waits.getOrDefault(false, List.of());
        List<Integer> later = waits.getOrDefault(true, List.of());
        List<Expr> first = Lists.map(ready, arrays::get);
        Column place = context.ids.fresh(SqlType.INT8);
        places.accept(place);
        Rel wide = context.subqueries.attach(input, first);
        List<Column> added = Lists.append(Lists.map(ready, columns::get), place);
        Rel rows = late == null ? wide.expand(first, added) : late.expand(wide, first, added);
        return expand(rows, Lists.map(later, arrays::get), Lists.map(later, columns::get), context, late, places);
    }
}
