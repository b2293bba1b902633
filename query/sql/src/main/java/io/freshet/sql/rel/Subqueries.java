package io.freshet.sql.rel;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.HostedCalls;
import io.freshet.plan.JoinKind;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One statement's subqueries. Until the binder has the rows that an expression is computed over, each subquery in it is
 * a placeholder column. This class then joins in the relations that give those columns their values.
 */
public final class Subqueries {
    private final ColumnIds ids;
    private final Map<Integer, Subquery> pending = new HashMap<>();
    private final Map<Subquery, Column> columns = new HashMap<>();
    private final BitSet placeholders = new BitSet();

    /** Remembered, since IN uses its left side several times, and that may be such a subquery again. */
    private final IdentityHashMap<Subquery, BitSet> needs = new IdentityHashMap<>();

    public Subqueries(ColumnIds ids) {
        this.ids = ids;
    }

    public Column placeholder(Subquery subquery) {
        return columns.computeIfAbsent(subquery, _ -> {
            Column column = ids.madeFrom(List.of(subquery.value()), subquery.type());
            pending.put(column.index(), subquery);
            placeholders.set(column.index());
            return column;
        });
    }

    /** A part of an expression, with its subqueries computed only for the rows that reach it, where that can matter. */
    public Expr guarded(Expr part, Supplier<Expr> reached) {
        return withGuards(
                part,
                (s, guard) -> s.canFailForSomeOuterRow() || (s.canFailInJoins() && !occurIn(reached.get()))
                        ? Exprs.and(reached.get(), guard)
                        : guard,
                new HashMap<>(),
                Rel.UNIT);
    }

    /** Changes the guard of each subquery that the input lacks, and of those that its guard or the left side of its IN reads. */
    private Expr withGuards(Expr part, BiFunction<Subquery, Expr, Expr> change, Map<Column, Column> done, Rel input) {
        if (!occurIn(part)) {
            return part;
        }
        for (Column column : missing(List.of(part), input)) {
            if (!done.containsKey(column)) {
                Subquery s = subquery(column);
                Expr value = withGuards(s.value(), change, done, s.rows());
                Expr guard = change.apply(s, withGuards(s.guard(), change, done, Rel.UNIT));
                done.put(column, placeholder(new Subquery(s.kind(), s.rows(), value, guard)));
            }
        }
        return Exprs.replaceColumns(
                part, column -> input.columns().contains(column) ? column : done.getOrDefault(column, column));
    }

    /** The same wherever it is written. */
    public Expr unguarded(Expr part) {
        return withGuards(part, (_, _) -> Exprs.TRUE, new HashMap<>(), Rel.UNIT);
    }

    /** Whether a subquery in these could fail for some rows of the input and not for others, and none has an effect. */
    public boolean canFailFor(Rel input, List<Expr> expressions) {
        List<Subquery> all = Lists.map(missing(expressions, input), this::subquery);
        return all.stream().noneMatch(s -> s.rows().acts() || HostedCalls.actIn(s.value()))
                && all.stream().anyMatch(s -> s.canFailForSomeOuterRow() && needs(s).intersects(input.columnSet()));
    }

    /** The subquery that this column stands for, if it is a placeholder. */
    public @Nullable Subquery find(Expr expression) {
        return expression instanceof Column column ? pending.get(column.index()) : null;
    }

    public boolean occurIn(Expr expression) {
        return !pending.isEmpty() && ColumnIds.uses(expression, placeholders);
    }

    /** The columns that these expressions need from their input and outer queries, their subqueries' needs included. */
    public BitSet needs(Collection<? extends Expr> expressions, Rel input) {
        BitSet needed = ColumnIds.usedBy(expressions);
        for (Column column : missing(expressions, input)) {
            Subquery subquery = subquery(column);
            needed.clear(column.index());
            needed.or(needs(subquery));
        }
        return needed;
    }

    private BitSet needs(Subquery subquery) {
        BitSet known = needs.get(subquery);
        if (known == null) {
            known = findNeeds(subquery);
            needs.put(subquery, known);
        }
        return known;
    }

    private BitSet findNeeds(Subquery subquery) {
        BitSet needed = needs(List.of(subquery.value(), subquery.guard()), subquery.rows());
        needed.andNot(subquery.rows().columnSet());
        needed.or(subquery.rows().free());
        return needed;
    }

    /** The input, with a column for each placeholder in the expressions. */
    public Rel attach(Rel input, Collection<? extends Expr> expressions) {
        return pending.isEmpty() ? input : attach(input, input, expressions);
    }

    /** The rows of the input that meet a condition. A conjunct that is [NOT] EXISTS becomes a semi or anti join. */
    public Rel filter(Rel input, Expr condition) {
        Map<Boolean, List<Expr>> nested = Exprs.conjuncts(Conditions.forFilter(condition, input)).stream()
                .collect(Collectors.partitioningBy(this::occurIn));
        List<Expr> plain = nested.getOrDefault(false, List.of());
        Rel base = new RankLimits(ids).filter(DomainFilters.apply(input, plain), plain);
        Rel rel = base;
        for (Expr conjunct : nested.getOrDefault(true, List.of())) {
            Expr tested = conjunct instanceof Expr.Not(Expr operand) ? operand : conjunct;
            Subquery subquery = find(tested);
            if (subquery != null && subquery.kind() == Subquery.Kind.EXISTS && !subquery.actsForEachOuterRow()) {
                JoinKind kind = tested.equals(conjunct) ? JoinKind.SEMI : JoinKind.ANTI;
                rel = attachOperands(rel, base, subquery);
                rel = joins(rel, base).test(kind, subquery.rows(), subquery.value());
            } else {
                rel = attach(rel, base, List.of(conjunct)).filter(conjunct);
            }
        }
        return rel;
    }

    /** A join whose right side may depend on its left, unless it is FULL, and whose condition may hold subqueries. */
    public Rel join(JoinKind kind, Rel left, Rel right, Expr on) {
        Expr condition = Conditions.forFilter(on, Rel.UNIT);
        if (!occurIn(condition)) {
            Rel limited = kind == JoinKind.FULL ? right : new RankLimits(ids).restrict(right, condition);
            return joins(left, left).join(kind, limited, condition);
        }
        if (kind == JoinKind.INNER) {
            return filter(joins(left, left).join(kind, right, Exprs.TRUE), condition);
        }
        List<Column> own = Lists.concat(left.columns(), right.columns());
        Rel wideLeft = attach(left, independentOf(right, condition));
        Rel wideRight = attach(
                right,
                independentOf(left, condition).stream()
                        .filter(column -> !wideLeft.columns().contains(column))
                        .toList());
        if (missing(missing(List.of(condition), wideLeft), wideRight).isEmpty()) {
            return joins(wideLeft, left).join(kind, wideRight, condition).keep(own);
        }
        if (kind == JoinKind.FULL) {
            // It may be only a guard that reads the other side.
            if (!unguarded(on).equals(on)) {
                return join(kind, left, right, unguarded(on));
            }
            throw SqlException.unsupported("a subquery that uses both sides of a FULL JOIN in its condition");
        }
        return joins(left, left)
                .join(kind, filter(right, condition), Exprs.TRUE)
                .keep(own);
    }

    private List<Column> independentOf(Rel side, Expr condition) {
        return missing(List.of(condition), Rel.UNIT).stream()
                .filter(column -> !needs(subquery(column)).intersects(side.columnSet()))
                .toList();
    }

    private Rel attach(Rel input, Rel base, Collection<? extends Expr> expressions) {
        Rel rel = input;
        for (Column column : missing(expressions, input)) {
            Subquery subquery = subquery(column);
            rel = attachOperands(rel, base, subquery);
            if (!rel.columns().contains(column)) {
                rel = new DependentJoins(rel, base, subquery.guard(), ids).compute(subquery, column);
            }
        }
        return rel;
    }

    /** The left side of IN, which is part of the subquery's value, may itself be a subquery. */
    private Rel attachOperands(Rel input, Rel base, Subquery subquery) {
        return attach(input, base, missing(List.of(subquery.value(), subquery.guard()), subquery.rows()));
    }

    private List<Column> missing(Collection<? extends Expr> expressions, Rel input) {
        BitSet missing = ColumnIds.usedBy(expressions);
        missing.and(placeholders);
        missing.andNot(input.columnSet());
        return missing.stream()
                .mapToObj(id -> new Column(
                        id, Check.notNull(pending.get(id), "subquery").type()))
                .toList();
    }

    private Subquery subquery(Column placeholder) {
        return Check.notNull(find(placeholder), "subquery");
    }

    private DependentJoins joins(Rel outer, Rel base) {
        return new DependentJoins(outer, base, Exprs.TRUE, ids);
    }
}
