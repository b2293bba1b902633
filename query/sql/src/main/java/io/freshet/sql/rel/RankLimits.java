package io.freshet.sql.rel;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns an upper bound on a {@code row_number()} into the limit of the top-k that computes it. A bounded {@code rank()} or
 * {@code dense_rank()} is computed only over the rows that tie with a top-k, so that no change renumbers the rest.
 */
final class RankLimits {
    private final ColumnIds ids;

    RankLimits(ColumnIds ids) {
        this.ids = ids;
    }

    /** The rows of the input that meet all the conjuncts. */
    Rel filter(Rel input, List<Expr> conjuncts) {
        Rel rel = input;
        List<Expr> remaining = new ArrayList<>();
        for (Expr conjunct : conjuncts) {
            Optional<Bound> bound = Bound.of(conjunct);
            Rel limited = bound.isPresent() ? limit(rel, bound.get().column, bound.get().most) : null;
            if (limited != null) {
                rel = limited;
            }
            if (limited == null || !bound.orElseThrow().exact) {
                remaining.add(conjunct);
            }
        }
        return rel.filter(Exprs.and(remaining));
    }

    /** {@code column <= most}, which follows from a conjunct, or if {@code exact} is all that it says. */
    private record Bound(Column column, long most, boolean exact) {
        static Optional<Bound> of(Expr conjunct) {
            if (!(conjunct instanceof Expr.Compare(Comparison operator, Expr left, Expr right))) {
                return Optional.empty();
            }
            return left instanceof Column ? of(left, operator, right) : of(right, operator.flipped(), left);
        }

        private static Optional<Bound> of(Expr left, Comparison operator, Expr right) {
            if (!(left instanceof Column column
                    && column.type().equals(SqlType.INT8)
                    && right instanceof Expr.Literal(Datum.Word(long value), SqlType _))) {
                return Optional.empty();
            }
            return switch (operator) {
                case LESS -> Optional.of(new Bound(column, Math.max(value, 1) - 1, true));
                case LESS_OR_EQUAL -> Optional.of(new Bound(column, Math.max(value, 0), true));
                case EQUAL -> Optional.of(new Bound(column, Math.max(value, 0), value == 1));
                default -> Optional.empty();
            };
        }
    }

    /** The tree without the rows whose column exceeds {@code most}, or null if that column is no rank. */
    private @Nullable Rel limit(Rel rel, Column column, long most) {
        int place = rel.columns().indexOf(column);
        return switch (rel.step()) {
            case Step _ when place < 0 -> null;
            case Step.TopK top
            when column.equals(top.number()) && top.offset() == 0 ->
                top.input().topK(top.partition(), top.order(), 0, Math.min(top.limit(), most), column);
            case Step.TopK top
            when top.number() == null
                    && top.order().isEmpty()
                    && top.offset() == 0
                    && top.limit() == Plan.TopK.NO_LIMIT -> {
                Rel limited = limit(top.input(), column, most);
                yield limited == null ? null : limited.fenced();
            }
            case Step.Window window
            when rel.addedColumns().contains(column)
                    && window.calls().stream().allMatch(WindowCall.Rank.class::isInstance) -> {
                WindowCall.Rank rank =
                        (WindowCall.Rank) window.calls().get(rel.addedColumns().indexOf(column));
                yield leaders(window, rank.ranking(), most)
                        .window(window.partition(), window.order(), window.calls(), rel.addedColumns())
                        .filter(new Expr.Compare(Comparison.LESS_OR_EQUAL, column, Exprs.int8(most)));
            }
            case Step.Filter(Rel input, Expr predicate) -> {
                Rel limited = limit(input, column, most);
                yield limited == null ? null : limited.filter(predicate);
            }
            case Step.Project(Rel input, List<Expr> values)
            when values.get(place) instanceof Column source -> {
                Rel limited = limit(input, source, most);
                yield limited == null ? null : limited.project(values, rel.columns());
            }
            case Step.Join(JoinKind kind, Rel left, Rel right, Expr condition)
            when kind != JoinKind.FULL -> {
                if (place < left.columns().size()) {
                    Rel limited = limit(left, column, most);
                    yield limited == null ? null : limited.join(kind, right, condition);
                }
                Rel limited = kind == JoinKind.INNER ? limit(right, column, most) : null;
                yield limited == null ? null : left.join(kind, limited, condition);
            }
            default -> null;
        };
    }

    /** The window's rows that sort the same as one of its first {@code most} rows or, for dense ranks, distinct values. */
    private Rel leaders(Step.Window window, WindowCall.Ranking ranking, long most) {
        Rel rows = window.input();
        BitSet used = ColumnIds.usedBy(window.partition());
        window.order().forEach(key -> used.set(key.column()));
        Rel keys = rows.keep(used);
        Rel first = (ranking == WindowCall.Ranking.DENSE_RANK ? keys.distinct() : keys)
                .topK(window.partition(), window.order(), 0, most, null);
        List<Column> copies = ids.freshFor(keys.columns());
        return rows.join(
                JoinKind.SEMI,
                first.project(keys.columns(), copies),
                Exprs.and(Conditions.same(keys.columns(), copies)));
    }

    /** The right side of an inner or left join, limited by what the join's condition says about it. */
    Rel restrict(Rel side, Expr condition) {
        Rel rel = side;
        for (Expr conjunct : Exprs.conjuncts(condition)) {
            Rel before = rel;
            rel = Bound.of(conjunct)
                    .map(bound -> limit(before, bound.column, bound.most))
                    .orElse(before);
        }
        return rel;
    }
}
