package io.freshet.sql.rel;

import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.function.HostedCalls;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.UniqueKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Joins an outer query with relations that may read its columns, using plain joins only. */
final class DependentJoins {
    private final Rel outer;
    private final Rel base;
    private final Expr guard;
    private final ColumnIds ids;

    /**
     * Prepares to join.
     *
     * @param base the outer query before other subqueries were joined to it. Taking domains from it keeps the plan from
     *     doubling with each subquery.
     * @param guard the inner relation is computed only for the outer rows for which this is true
     */
    DependentJoins(Rel outer, Rel base, Expr guard, ColumnIds ids) {
        this.guard = guard;
        this.outer = outer;
        this.base = base;
        this.ids = ids;
    }

    Rel join(JoinKind kind, Rel inner, Expr condition) {
        if (kind == JoinKind.INNER && inner.dependsOn(outer.columnSet()) && readsNoTable(inner)) {
            return applyToOuter(inner).filter(condition);
        }
        if (inner.acts() && inner.dependsOn(outer.columnSet()) && outer.canBeRepeated()) {
            return joinEach(kind, inner, condition);
        }
        return join(kind, unnest(inner), condition);
    }

    /** Equal outer rows are told apart, so that each makes its own calls. */
    private Rel joinEach(JoinKind kind, Rel inner, Expr condition) {
        Column place = ids.fresh(SqlType.INT8);
        Rel numbered = outer.topK(outer.keep(inner.free()).columns(), List.of(), 0, Plan.TopK.NO_LIMIT, place);
        DependentJoins each = new DependentJoins(numbered, numbered, guard, ids);
        return each.join(kind, each.unnest(inner.filter(Conditions.isNotNull(place))), condition)
                .keep(Lists.concat(outer.columns(), inner.columns()));
    }

    private Rel join(JoinKind kind, Unnested unnested, Expr condition) {
        return outer.join(kind, unnested.rel(), Exprs.and(Lists.append(unnested.conditions(), condition)));
    }

    private static boolean readsNoTable(Rel rel) {
        return switch (rel.step()) {
            case Step.Project _, Step.Filter _, Step.Expand _ ->
                readsNoTable(rel.step().inputs().getFirst());
            default -> rel.equals(Rel.UNIT);
        };
    }

    /** Computes a relation that reads no table from each outer row, which takes no join and no state. */
    private Rel applyToOuter(Rel rel) {
        return switch (rel.step()) {
            case Step.Project(Rel input, List<Expr> values) ->
                applyToOuter(input)
                        .project(
                                Lists.<Expr>concat(outer.columns(), values),
                                Lists.concat(outer.columns(), rel.columns()));
            case Step.Filter(Rel input, Expr predicate) -> applyToOuter(input).filter(predicate);
            case Step.Expand(Rel input, List<Expr> arrays) ->
                applyToOuter(input).expand(arrays, rel.addedColumns());
            default -> outer;
        };
    }

    /** A semi or anti join with the rows for which the condition holds. */
    Rel test(JoinKind kind, Rel rows, Expr condition) {
        Unnested unnested = unnest(rows);
        Rel inner = unnested.rel();
        BitSet own = inner.columnSet();
        List<Expr> conditions = new ArrayList<>(unnested.conditions());
        for (Expr conjunct : Exprs.conjuncts(Conditions.forFilter(condition, rows))) {
            if (Exprs.columns(conjunct).stream().allMatch(own::get)) {
                inner = inner.filter(conjunct);
            } else {
                conditions.add(conjunct);
            }
        }
        return outer.join(kind, inner, Exprs.and(conditions));
    }

    /** The outer query with one more column, which holds the subquery's result. */
    Rel compute(Subquery subquery, Column result) {
        Rel rows = subquery.rows();
        if (subquery.kind() == Subquery.Kind.EXISTS) {
            Column found = ids.fresh(SqlType.BOOLEAN);
            Rel matches = rows.filter(Conditions.forFilter(subquery.value(), rows));
            Rel any = subquery.actsForEachOuterRow()
                    ? matches.topK(List.of(), List.of(), 0, 1, null).project(List.of(Exprs.TRUE), List.of(found))
                    : matches.aggregate(List.of(Exprs.TRUE), List.of(), List.of(found));
            return finish(leftJoin(any), Conditions.isNotNull(found), result);
        }
        if (rows.equals(Rel.UNIT)) {
            return finish(outer, subquery.value(), result);
        }
        if (rows.step() instanceof Step.Aggregate aggregate && aggregate.keys().isEmpty()) {
            Total total = Total.of(rows, aggregate, ids);
            return finish(leftJoin(total.nonEmpty()).extend(total.results(), rows.columns()), subquery.value(), result);
        }
        return onlyRow(rows, subquery.value(), result);
    }

    /** The value is computed above the join, so that it can't fail for a row that no outer row asks for. */
    private Rel onlyRow(Rel rows, Expr value, Column result) {
        List<Column> needed = rows.keep(Exprs.columns(value)).columns();
        Column count = ids.fresh(SqlType.INT8);
        List<Column> columns = Lists.append(needed, count);
        Expr.When none = new Expr.When(new Expr.IsNull(count), Exprs.nullOf(result.type()));
        if (hasAtMostOneRow(rows)) {
            Rel row = rows.project(Lists.<Expr>append(needed, Exprs.int8(1)), columns);
            return finish(leftJoin(row), new Expr.Case(List.of(none), value, result.type()), result);
        }

        List<AggregateCall> calls = Lists.append(
                Lists.map(needed, column -> AggregateCall.of(AggregateKind.MIN, List.of(column), column.type())),
                AggregateCall.of(AggregateKind.COUNT, List.of(), SqlType.INT8));
        Rel row =
                rows.aggregate(List.of(Exprs.TRUE), calls, Lists.concat(List.of(ids.fresh(SqlType.BOOLEAN)), columns));
        Expr.When several = new Expr.When(
                new Expr.Compare(Comparison.GREATER, count, Exprs.int8(1)),
                Resolver.raise(
                        SqlState.CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression",
                        result.type()));
        return finish(leftJoin(row), new Expr.Case(List.of(none, several), value, result.type()), result);
    }

    private static boolean hasAtMostOneRow(Rel rel) {
        return switch (rel.step()) {
            case Step.TopK top -> top.partition().isEmpty() && top.limit() <= 1;
            case Step.Aggregate aggregate -> aggregate.keys().isEmpty();
            case Step.Project project -> hasAtMostOneRow(project.input());
            case Step.Filter(Rel input, Expr predicate) -> hasAtMostOneRow(input) || fixesKey(predicate, input);
            default -> false;
        };
    }

    private static boolean fixesKey(Expr predicate, Rel input) {
        if (!(input.step() instanceof Step.Leaf(Plan.TableScan(TableDef table)))
                || UniqueKey.of(table).isEmpty()) {
            return false;
        }
        BitSet own = input.columnSet();
        Set<Expr> fixed = new HashSet<>();
        for (Expr conjunct : Exprs.conjuncts(predicate)) {
            if (conjunct instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                    && operator == Comparison.EQUAL
                    && ColumnIds.uses(left, own) != ColumnIds.uses(right, own)) {
                fixed.addAll(conjunct.children());
            }
        }
        return table.primaryKey().stream().map(input.columns()::get).allMatch(fixed::contains);
    }

    private Rel leftJoin(Rel inner) {
        return join(JoinKind.LEFT, inner, Exprs.TRUE);
    }

    private Rel finish(Rel joined, Expr value, Column result) {
        return joined.project(Lists.append(outer.columns(), value), Lists.append(outer.columns(), result));
    }

    private Unnested unnest(Rel inner) {
        Hazards hazards = new Hazards(outer.columnSet(), !guard.equals(Exprs.TRUE));
        // A gate that held earlier subqueries would multiply the plan with each further one.
        if (!hazards.guarded() || guardReadsSubquery() || !outer.canBeRepeated() || !hazards.inComparedValues(inner)) {
            return unnest(inner, hazards);
        }
        SubqueryGate gate = new SubqueryGate(hazards, ids);
        Unnested unnested = unnest(gate.placedIn(inner), hazards);
        return new Unnested(
                gate.openedBy(Domain.askingForNoCall(reaching(Rel.UNIT), ids), unnested.rel()), unnested.conditions());
    }

    private Unnested unnest(Rel inner, Hazards hazards) {
        boolean hazardous = hazards.guarded() ? hazards.areIn(inner) : hazards.inKeys(inner);
        Optional<Unnested> lifted = hazardous && outer.canBeRepeated()
                ? Optional.empty()
                : new Lifter(outer.columnSet(), ids).lift(inner).map(this::guarded);
        return lifted.orElseGet(() -> Domain.unnest(reaching(inner), inner, hazards.guarded(), ids));
    }

    /** The outer rows that pass the guard, with the columns that this relation reads. */
    private Rel reaching(Rel inner) {
        Rel rows = inner.dependsOn(subqueryColumns()) || guardReadsSubquery() ? outer : base;
        boolean mayWait = !guard.equals(Exprs.TRUE) && (rows.acts() || HostedCalls.actIn(guard));
        return rows.filter(mayWait ? HostedCalls.mayHold(guard) : guard);
    }

    private boolean guardReadsSubquery() {
        return ColumnIds.uses(guard, subqueryColumns());
    }

    private BitSet subqueryColumns() {
        BitSet joined = outer.columnSet();
        joined.andNot(base.columnSet());
        return joined;
    }

    /** With conditions that compute nothing which could fail for the outer rows that the guard turns away. */
    private Unnested guarded(Unnested lifted) {
        BitSet own = lifted.rel().columnSet();
        UnaryOperator<Expr> masked =
                part -> guard.equals(Exprs.TRUE) || Exprs.isConstant(part) || !Hazards.mayFail(outer, List.of(part))
                        ? part
                        : Conditions.choose(guard, part, Exprs.nullOf(part.type()), part.type());
        return new Unnested(
                lifted.rel(),
                Lists.map(
                        lifted.conditions(),
                        condition -> condition instanceof Expr.Compare
                                        && condition.children().stream()
                                                .noneMatch(side -> ColumnIds.uses(side, own)
                                                        && ColumnIds.uses(side, outer.columnSet()))
                                ? condition.mapChildren(side -> ColumnIds.uses(side, own) ? side : masked.apply(side))
                                : masked.apply(condition)));
    }
}
