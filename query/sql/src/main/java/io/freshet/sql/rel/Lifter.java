package io.freshet.sql.rel;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cheap way to unnest: lifts the conditions that mention outer columns to the top of the subquery. An aggregate or a
 * top-k lets through only equalities, whose inner sides it then groups by. It gives up on any other correlation but {@link AsOf}.
 */
final class Lifter {
    private final BitSet outer;
    private final ColumnIds ids;

    /** The input of an operator that works group by group, with the columns that tell outer rows' groups apart. */
    private record Keyed(Rel rel, List<Column> keys, List<Expr> conditions) {}

    /** An equality between an outer value and an inner one. */
    private record Link(Comparison operator, Expr outerSide, Expr innerSide) {}

    Lifter(BitSet outer, ColumnIds ids) {
        this.outer = outer;
        this.ids = ids;
    }

    Optional<Unnested> lift(Rel rel) {
        if (!rel.dependsOn(outer)) {
            return Optional.of(new Unnested(rel, List.of()));
        }
        return switch (rel.step()) {
            case Step _ when rel.acts() -> Optional.empty();
            case Step.Filter(Rel input, Expr predicate) -> lift(input).map(lifted -> filter(lifted, predicate));
            case Step.Join join when join.kind() == JoinKind.INNER -> innerJoin(join);
            case Step step when step.expressions().stream().anyMatch(this::isCorrelated) -> Optional.empty();
            case Step.Project project -> lift(project.input()).map(lifted -> project(lifted, project, rel));
            case Step.Join join
            when join.kind() != JoinKind.FULL && !join.right().dependsOn(outer) ->
                lift(join.left())
                        .map(left -> new Unnested(
                                left.rel().join(join.kind(), join.right(), join.condition()), left.conditions()));
            case Step.Aggregate aggregate when !aggregate.keys().isEmpty() -> grouped(rel, aggregate.input());
            case Step.Expand(Rel input, List<Expr> arrays) ->
                lift(input)
                        .map(lifted ->
                                new Unnested(lifted.rel().expand(arrays, rel.addedColumns()), lifted.conditions()));
            case Step.TopK top ->
                grouped(rel, top.input()).or(() -> lift(top.input()).flatMap(rows -> nearest(top, rows)));
            case Step.Window window -> grouped(rel, window.input());
            default -> Optional.empty();
        };
    }

    private Unnested filter(Unnested input, Expr predicate) {
        Map<Boolean, List<Expr>> correlated =
                Exprs.conjuncts(predicate).stream().collect(Collectors.partitioningBy(this::isCorrelated));
        return new Unnested(
                input.rel().filter(Exprs.and(correlated.getOrDefault(false, List.of()))),
                Lists.concat(input.conditions(), correlated.getOrDefault(true, List.of())));
    }

    private Optional<Unnested> innerJoin(Step.Join join) {
        return lift(join.left())
                .flatMap(left -> lift(join.right()).map(right -> {
                    Unnested product =
                            new Unnested(left.rel().join(JoinKind.INNER, right.rel(), Exprs.TRUE), left.conditions());
                    List<Expr> tied = Lists.map(right.conditions(), condition -> tie(condition, left, right));
                    return filter(product, Exprs.and(Lists.append(tied, join.condition())));
                }));
    }

    /** Two sides that equal the same outer value equal each other. Without that key, every outer value's rows would pair up. */
    private Expr tie(Expr condition, Unnested left, Unnested right) {
        Link second = link(condition, right.rel().columnSet());
        for (Expr other : left.conditions()) {
            Link first = link(other, left.rel().columnSet());
            if (first != null
                    && second != null
                    && first.operator == second.operator
                    && first.outerSide.equals(second.outerSide)) {
                return new Expr.Compare(first.operator, first.innerSide, second.innerSide);
            }
        }
        return condition;
    }

    /** What the conditions need is passed up under fresh columns, since the input may occur elsewhere too. */
    private Unnested project(Unnested input, Step.Project project, Rel original) {
        List<Column> needed =
                input.rel().keep(ColumnIds.usedBy(input.conditions())).columns();
        List<Column> renamed = ids.freshFor(needed);
        return new Unnested(
                input.rel().project(Lists.concat(project.values(), needed), Lists.concat(original.columns(), renamed)),
                Lists.map(
                        input.conditions(),
                        condition -> Exprs.replaceColumns(
                                condition, c -> needed.contains(c) ? renamed.get(needed.indexOf(c)) : c)));
    }

    private Optional<Unnested> grouped(Rel rel, Rel input) {
        return lift(input)
                .flatMap(lifted -> keyed(lifted, input.columns()))
                .map(keyed -> new Unnested(Partitioning.within(keyed.keys, rel, keyed.rel), keyed.conditions));
    }

    private Optional<Unnested> nearest(Step.TopK top, Unnested rows) {
        for (Expr condition : rows.conditions()) {
            Optional<AsOf> bound = AsOf.of(top, rows.rel(), condition);
            if (bound.isPresent()) {
                List<Expr> others = rows.conditions().stream()
                        .filter(other -> !other.equals(condition))
                        .toList();
                return keyed(new Unnested(rows.rel(), others), top.input().columns())
                        .map(keyed -> {
                            Unnested spans =
                                    bound.get().spans(top, keyed.rel, Lists.concat(keyed.keys, top.partition()), ids);
                            return new Unnested(spans.rel(), Lists.concat(keyed.conditions, spans.conditions()));
                        });
            }
        }
        return Optional.empty();
    }

    private Optional<Keyed> keyed(Unnested input, List<Column> columns) {
        BitSet inner = input.rel().columnSet();
        List<Expr> values = new ArrayList<>();
        List<Column> keys = new ArrayList<>();
        List<Expr> conditions = new ArrayList<>();
        for (Expr condition : input.conditions()) {
            if (!ColumnIds.uses(condition, inner)) {
                conditions.add(condition);
                continue;
            }
            Link link = link(condition, inner);
            if (link == null) {
                return Optional.empty();
            }
            values.add(link.innerSide);
            keys.add(ids.fresh(link.innerSide.type()));
            conditions.add(new Expr.Compare(link.operator, link.outerSide, keys.getLast()));
        }
        Rel rel = input.rel().project(Lists.<Expr>concat(columns, values), Lists.concat(columns, keys));
        return Optional.of(new Keyed(rel, keys, conditions));
    }

    private @Nullable Link link(Expr condition, BitSet inner) {
        if (!(condition instanceof Expr.Compare(Comparison operator, Expr left, Expr right))
                || (operator != Comparison.EQUAL && operator != Comparison.NOT_DISTINCT)) {
            return null;
        }
        Link link = isCorrelated(left) ? new Link(operator, left, right) : new Link(operator, right, left);
        return isCorrelated(link.innerSide) || ColumnIds.uses(link.outerSide, inner) ? null : link;
    }

    private boolean isCorrelated(Expr expression) {
        return ColumnIds.uses(expression, outer);
    }
}
