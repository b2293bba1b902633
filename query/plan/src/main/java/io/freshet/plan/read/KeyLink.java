package io.freshet.plan.read;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says that the rows of one leaf make no difference to a query, or to its errors, unless a column of theirs equals one of another
 * leaf's. So once that other has been read, its values can be looked up.
 */
public record KeyLink(End from, End to) {
    /** A plan that shares its parts is not searched beyond this many operators. */
    private static final int MOST_OPERATORS = 2000;

    /** A column of a leaf. */
    public record End(Plan leaf, int column) {
        SqlType type() {
            return leaf.types().get(column);
        }
    }

    /** The links that a plan's joins make. */
    public static List<KeyLink> in(Plan plan) {
        Search search = new Search();
        var _ = search.visit(plan);
        return search.operators > MOST_OPERATORS
                ? List.of()
                : search.links.stream()
                        .filter(link ->
                                search.uses.getOrDefault(link.to.leaf, 0) == 1 && !link.from.leaf.equals(link.to.leaf))
                        .distinct()
                        .toList();
    }

    /** The condition on the rows that it leads to, given the values that it comes from. None is NULL or an ERROR. */
    public Expr conditionFor(Collection<Datum> values) {
        Expr column = new Expr.Column(to.column, to.type());
        return Exprs.or(values.stream()
                .map(value -> new Expr.Compare(Comparison.EQUAL, column, new Expr.Literal(value, from.type())))
                .toList());
    }

    private static final class Search {
        final List<KeyLink> links = new ArrayList<>();
        final Map<Plan, Integer> uses = new HashMap<>();
        int operators;

        /** Returns whether an expression of this operator, or of one below, may fail. */
        boolean visit(Plan node) {
            if (++operators > MOST_OPERATORS) {
                return true;
            }
            if (node.inputs().isEmpty()) {
                uses.merge(node, 1, Integer::sum);
            }
            boolean failsBelow = false;
            for (Plan input : node.inputs()) {
                failsBelow |= visit(input);
            }
            if (!failsBelow) {
                addLinksOf(node);
            }
            boolean[] fails = {failsBelow || node instanceof Plan.Recursive || node instanceof Plan.RecursiveScan};
            node.mapInputs(input -> new Plan.Values(input.types(), List.of())).mapExpressions(expr -> {
                fails[0] |= Conditions.canFail(expr);
                return expr;
            });
            return fails[0];
        }

        private void addLinksOf(Plan node) {
            if (node instanceof Plan.Filter(Plan input, Expr predicate)) {
                addLinks(input, predicate, 0);
            } else if (node instanceof Plan.Join(JoinKind kind, Plan left, Plan right, Expr condition)
                    && kind != JoinKind.FULL) {
                boolean keepsLeft = kind == JoinKind.LEFT || kind == JoinKind.ANTI;
                addLinks(
                        new Plan.Join(JoinKind.INNER, left, right, condition),
                        condition,
                        keepsLeft ? left.types().size() : 0);
            }
        }

        /** Rows of the input that fail the condition are dropped, but for its columns before {@code firstDropped}. */
        private void addLinks(Plan input, Expr condition, int firstDropped) {
            for (Expr test : Exprs.conjuncts(condition)) {
                if (test instanceof Expr.Compare(Comparison operator, Expr.Column a, Expr.Column b)
                        && operator == Comparison.EQUAL) {
                    addLink(input, a, b, firstDropped);
                    addLink(input, b, a, firstDropped);
                }
            }
        }

        private void addLink(Plan input, Expr.Column source, Expr.Column target, int firstDropped) {
            End from = originOf(input, source.index(), false);
            End to = target.index() < firstDropped ? null : originOf(input, target.index(), true);
            if (from != null
                    && to != null
                    && isAlike(from.type(), source.type())
                    && isAlike(to.type(), target.type())) {
                links.add(new KeyLink(from, to));
            }
        }
    }

    private static boolean isAlike(SqlType a, SqlType b) {
        return a.withoutModifier().equals(b.withoutModifier());
    }

    /**
     * The column of a leaf whose values a column has, unless it is NULL.
     *
     * @param forDropping whether leaving out the leaf's rows with some value must leave out just the rows with that value
     */
    private static @Nullable End originOf(Plan node, int column, boolean forDropping) {
        return switch (node) {
            case Plan.SystemScan _, Plan.TableScan _, Plan.ViewScan _ -> new End(node, column);
            case Plan.Filter filter -> originOf(filter.input(), column, forDropping);
            case Plan.Project project
            when project.outputs().get(column) instanceof Expr.Column below ->
                originOf(project.input(), below.index(), forDropping);
            case Plan.Aggregate aggregate
            when column < aggregate.keys().size() && aggregate.keys().get(column) instanceof Expr.Column below ->
                originOf(aggregate.input(), below.index(), forDropping);
            case Plan.TopK top
            when column < top.input().types().size()
                    && (!forDropping || top.isFence() || top.partition().contains(column)) ->
                originOf(top.input(), column, forDropping);
            case Plan.Join join -> {
                int width = join.left().types().size();
                boolean isPadded = join.kind() == JoinKind.FULL || (join.kind() == JoinKind.LEFT && column >= width);
                yield forDropping && isPadded
                        ? null
                        : column < width
                                ? originOf(join.left(), column, forDropping)
                                : originOf(join.right(), column - width, forDropping);
            }
            default -> null;
        };
    }
}
