package io.freshet.sql.rel;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.sql.bound.ActingMark;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The general way to unnest, after Neumann and Kemper's "Unnesting Arbitrary Queries": take the distinct values that the
 * outer query has for the subquery's free columns, and compute the subquery for all of them at once by pushing that
 * relation down to where they are used.
 */
final class Domain {
    private final Rel values;
    private final List<Column> columns;
    private final BitSet bound;
    private final Hazards hazards;
    private final ColumnIds ids;

    /** Whether it is being pushed into a recursion's step, whose own rows bring their domain's row along. */
    private boolean inStep;

    private Domain(Rel values, boolean guarded, ColumnIds ids) {
        this.hazards = new Hazards(values.columnSet(), guarded);
        this.values = values;
        this.columns = values.columns();
        this.bound = values.columnSet();
        this.ids = ids;
    }

    /** @param guarded whether the outer rows are only those that need the subquery, so that none of it may fail without them */
    static Unnested unnest(Rel outer, Rel subquery, boolean guarded, ColumnIds ids) {
        List<Column> used = outer.keep(subquery.free()).columns();
        // 1.0 and 1.00 are equal, yet the subquery can tell them apart. So such values also count by their text.
        List<Expr> spellings = used.stream()
                .filter(column -> !column.type().hasUniqueEncoding())
                .<Expr>map(column -> new Expr.Cast(column, SqlType.TEXT, true))
                .toList();
        // Without any key there would be a group even if no outer row asks.
        List<Expr> added = used.isEmpty() ? List.of(Exprs.TRUE) : spellings;
        List<Expr> keys = Lists.concat(used, added);
        Domain domain = new Domain(
                askingForNoCall(outer, ids).aggregate(keys, List.of(), Lists.concat(used, ids.freshFor(added))),
                guarded,
                ids);
        List<Column> copies = ids.freshFor(keys);
        return new Unnested(domain.pushAs(copies, subquery), Conditions.same(keys, copies));
    }

    /** The outer query may stop at a LIMIT, so its copy must leave the calls to it. */
    static Rel askingForNoCall(Rel rel, ColumnIds ids) {
        if (!rel.acts()) {
            return rel;
        }
        Column kept = ids.fresh(SqlType.BOOLEAN);
        return rel.extend(List.of(Exprs.TRUE), List.of(kept))
                .filter(ActingMark.COPY.on(kept))
                .keep(rel.columns());
    }

    /** The rows of {@code rel} for each of the domain's rows, and that row after them. */
    private Rel push(Rel rel) {
        Rel pushed = lift(rel)
                .map(lifted -> values.join(JoinKind.INNER, lifted.rel(), Exprs.and(lifted.conditions())))
                .orElseGet(() -> pushBelow(rel));
        return pushed.keep(Lists.concat(rel.columns(), columns));
    }

    /** What is lifted is computed for all its rows, and not only the domain's, so none of its keys and conditions may fail. */
    private Optional<Unnested> lift(Rel rel) {
        return hazards.areIn(rel) || carriesDomain(rel) ? Optional.empty() : new Lifter(bound, ids).lift(rel);
    }

    private Rel pushAs(List<Column> copies, Rel rel) {
        Rel pushed = push(rel);
        return pushed.project(pushed.columns(), Lists.concat(rel.columns(), copies));
    }

    private Rel pushBelow(Rel rel) {
        return switch (rel.step()) {
            case Step.Filter(Rel input, Expr predicate) -> push(input).filter(predicate);
            case Step.Project(Rel input, List<Expr> outputs) ->
                push(input).project(Lists.concat(outputs, columns), Lists.concat(rel.columns(), columns));
            case Step.Join join -> join(join);
            case Step.Expand(Rel input, List<Expr> arrays) -> push(input).expand(arrays, rel.addedColumns());
            case Step.Aggregate aggregate when aggregate.keys().isEmpty() -> total(rel, aggregate);
            case Step.Aggregate _, Step.TopK _, Step.Window _ ->
                Partitioning.within(columns, rel, push(rel.step().inputs().getFirst()));
            case Step.Union(List<Rel> branches) ->
                Rel.union(Lists.map(branches, this::push), Lists.concat(rel.columns(), columns));
            case Step.Recursive recursive -> recursion(rel, recursive);
            case Step.Leaf(Plan.RecursiveScan _) -> {
                List<Column> widened = Lists.concat(rel.columns(), columns);
                Rel scan = Rel.scan(new Plan.RecursiveScan(Lists.map(widened, Column::type)), List.of(), ids);
                yield scan.project(scan.columns(), widened);
            }
            case Step.Leaf _ -> throw new IllegalStateException("a leaf has no free column");
        };
    }

    private boolean standsAlone(Rel side) {
        return !side.dependsOn(bound) && !hazards.areIn(side) && !carriesDomain(side);
    }

    private boolean carriesDomain(Rel rel) {
        return inStep && rel.readsRecursion();
    }

    /** One recursion runs for all the domain's rows. Their columns go before the origin, which is the base's last. */
    private Rel recursion(Rel rel, Step.Recursive recursive) {
        if (values.readsRecursion() || inStep) {
            throw SqlException.unsupported("WITH RECURSIVE that refers to the rows of another");
        }
        int width = recursive.step().columns().size();
        UnaryOperator<List<Column>> widened =
                own -> Lists.concat(Lists.concat(own.subList(0, width), columns), own.subList(width, own.size()));
        Rel base = push(recursive.base()).keep(widened.apply(recursive.base().columns()));
        inStep = true;
        Rel step = push(recursive.step());
        inStep = false;
        return Rel.of(
                new Step.Recursive(base, step, recursive.distinct(), recursive.rounds()), widened.apply(rel.columns()));
    }

    private Rel join(Step.Join join) {
        if (join.kind() == JoinKind.INNER && standsAlone(join.left())) {
            return join.left().join(join.kind(), push(join.right()), join.condition());
        }
        if (join.kind() != JoinKind.FULL && standsAlone(join.right())) {
            return push(join.left()).join(join.kind(), join.right(), join.condition());
        }
        List<Column> copies = ids.freshFor(columns);
        Expr condition = Exprs.and(Lists.append(Conditions.same(columns, copies), join.condition()));
        Rel joined = push(join.left()).join(join.kind(), pushAs(copies, join.right()), condition);
        if (join.kind() != JoinKind.FULL) {
            return joined;
        }
        List<Column> own = Lists.concat(join.left().columns(), join.right().columns());
        List<Expr> outputs = new ArrayList<>(own);
        for (int i = 0; i < columns.size(); i++) {
            outputs.add(new Expr.Coalesce(
                    List.of(columns.get(i), copies.get(i)), columns.get(i).type()));
        }
        return joined.project(outputs, Lists.concat(own, columns));
    }

    /** An aggregate without keys has a row even for those of the domain's rows that have no input. */
    private Rel total(Rel rel, Step.Aggregate aggregate) {
        Total total = Total.of(rel, aggregate, ids);
        Unnested groups = lift(total.nonEmpty()).orElseGet(() -> {
            List<Column> copies = ids.freshFor(columns);
            return new Unnested(pushAs(copies, total.nonEmpty()), Conditions.same(columns, copies));
        });
        return values.join(JoinKind.LEFT, groups.rel(), Exprs.and(groups.conditions()))
                .extend(total.results(), rel.columns());
    }
}
