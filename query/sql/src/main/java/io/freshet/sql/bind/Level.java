package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.plan.AggregateCall;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One query level while its expressions are bound. Its aggregates and window functions are collected here, and stand in
 * those expressions as columns that later operators will produce.
 */
final class Level {
    /** An aggregate call, with its ORDER BY still as expressions. */
    record Aggregation(AggregateCall call, List<Sort> order) {}

    final Map<Aggregation, Column> aggregates = new LinkedHashMap<>();

    /** The calls of GROUPING, by their arguments. */
    final Map<List<Expr>, Column> groupings = new LinkedHashMap<>();

    /** Subqueries that are written alike give the same value, which lets one in the select list match a GROUP BY. */
    private final Map<List<Object>, Expr> subqueries = new HashMap<>();

    /** How many aggregate calls have been filed here, equal ones included. */
    int aggregateCalls;

    final Unwritten unwritten = new Unwritten();
    final ConstantKeys constantKeys = new ConstantKeys();

    /** Whether the condition of a FULL JOIN is being bound, where no subquery may come to depend on both sides. */
    boolean inFullJoin;

    /** The placeholders of the subqueries that stand for calls of volatile functions. */
    final BitSet volatileCalls = new BitSet();

    final Windows windows = new Windows();
    final SetCalls sets = new SetCalls();

    private final BitSet inputs = new BitSet();
    private final List<Column> inputColumns = new ArrayList<>();
    private Clause clause;

    Level(Clause clause) {
        this.clause = clause;
    }

    Clause clause() {
        return clause;
    }

    <T> T within(Clause part, Supplier<T> binding) {
        Clause before = clause;
        clause = part;
        try {
            return binding.get();
        } finally {
            clause = before;
        }
    }

    /** Binds a subquery, unless this level's results already have one with an equal key. */
    Expr subquery(List<Object> key, Supplier<Expr> binding) {
        if (!clause.seesGroups() && clause != Clause.GROUP_BY) {
            return binding.get();
        }
        Expr known = subqueries.get(key);
        if (known == null) {
            known = binding.get();
            subqueries.put(key, known);
        }
        return known;
    }

    void addInputs(Rel rel) {
        inputs.or(rel.columnSet());
        inputColumns.addAll(rel.columns());
    }

    List<Column> inputs() {
        return inputColumns;
    }

    boolean isInput(Column column) {
        return inputs.get(column.index());
    }

    boolean owns(BitSet columns) {
        return inputs.intersects(columns) || hasAggregateIn(columns);
    }

    boolean hasAggregateIn(BitSet columns) {
        return Stream.concat(aggregates.values().stream(), groupings.values().stream())
                .anyMatch(column -> columns.get(column.index()));
    }
}
