package io.freshet.sql.rel;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a planner may know of a tree's columns if it sees through every subquery: how they are computed, and what they equal. */
public final class Origins {
    private final Map<Column, Expr> definitions = new HashMap<>();
    private final Map<Expr, List<Expr>> equalities = new HashMap<>();
    private final List<Expr> evaluated = new ArrayList<>();

    public Origins(Rel rel) {
        visit(rel);
    }

    private void visit(Rel rel) {
        evaluated.addAll(rel.step().expressions());
        switch (rel.step()) {
            case Step.Project(Rel _, List<Expr> values) -> define(rel.columns(), values);
            case Step.Filter filter -> equate(filter.predicate());
            case Step.Join join when join.kind() == JoinKind.INNER -> equate(join.condition());
            default -> {}
        }
        rel.step().inputs().forEach(this::visit);
    }

    private void define(List<Column> columns, List<Expr> values) {
        for (int i = 0; i < values.size(); i++) {
            if (!values.get(i).equals(columns.get(i))) {
                definitions.put(columns.get(i), values.get(i));
                equate(columns.get(i), values.get(i));
            }
        }
    }

    private void equate(Expr condition) {
        for (Expr test : Exprs.conjuncts(condition)) {
            if (test instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                    && operator == Comparison.EQUAL) {
                equate(left, right);
            }
        }
    }

    private void equate(Expr left, Expr right) {
        equalities.computeIfAbsent(uncast(left), _ -> new ArrayList<>()).add(uncast(right));
        equalities.computeIfAbsent(uncast(right), _ -> new ArrayList<>()).add(uncast(left));
    }

    private static Expr uncast(Expr value) {
        return value instanceof Expr.Cast cast
                        && cast.type().kind().category()
                                == cast.operand().type().kind().category()
                        && !cast.type().holdsInstants()
                        && !cast.operand().type().holdsInstants()
                ? uncast(cast.operand())
                : value;
    }

    /** What a projection computes for this column, if one does. */
    public @Nullable Expr definitionOf(Column column) {
        return definitions.get(column);
    }

    /** The value, and all that it may be known to equal. */
    public Set<Expr> equalTo(Expr value) {
        Set<Expr> found = new HashSet<>();
        Deque<Expr> open = new ArrayDeque<>(List.of(uncast(value)));
        while (!open.isEmpty()) {
            Expr next = open.pop();
            if (found.add(next)) {
                open.addAll(equalities.getOrDefault(next, List.of()));
            }
        }
        return found;
    }

    /** Whether a part of any expression in the tree is such. */
    public boolean evaluates(Predicate<Expr> kind) {
        return evaluated.stream().anyMatch(expression -> Exprs.anyMatch(expression, kind));
    }
}
