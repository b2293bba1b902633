package io.freshet.plan;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.Builtins;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Copies the conditions of a one-off query down to its scans, where an index or a replica can use them. Only those that
 * can't fail on a row go down, and the originals stay, so the answer and its errors are the same. One with a parameter
 * goes if the scans now see to it, so that the rest of the plan is the same for every execution.
 */
public final class Pushdown {
    private Pushdown() {}

    public static Plan apply(Plan plan) {
        return push(plan, List.of());
    }

    private static Plan push(Plan node, List<Expr> conditions) {
        return switch (node) {
            case Plan.ViewScan _, Plan.TableScan _ ->
                conditions.isEmpty() ? node : new Plan.Filter(node, Exprs.and(conditions));
            case Plan.Filter(Plan input, Expr predicate)
            when input.inputs().isEmpty() ->
                conditions.isEmpty() ? node : new Plan.Filter(input, Exprs.and(predicate, Exprs.and(conditions)));
            // PostgreSQL computes nothing under a false condition, so nothing there can fail.
            case Plan.Filter filter
            when filter.predicate().equals(Exprs.FALSE)
                    && filter.find(Plan.RecursiveScan.class).isEmpty() -> new Plan.Values(filter.types(), List.of());
            case Plan.Filter filter ->
                whatIsLeft(push(filter.input(), plus(conditions, filter.predicate())), filter.predicate());
            case Plan.Project project -> project.mapInputs(input -> push(input, below(conditions, project.outputs())));
            case Plan.Aggregate aggregate
            when !aggregate.keys().isEmpty() ->
                aggregate.mapInputs(input -> push(input, below(conditions, aggregate.keys())));
            case Plan.Join join -> push(join, conditions);
            // Whether even a constant fails would tell of the rows that a fence hides.
            case Plan.TopK top
            when top.isFence() ->
                top.mapInputs(input -> push(
                        input,
                        conditions.stream()
                                .filter(condition -> !Exprs.canFail(condition))
                                .toList()));
            default -> node.mapInputs(Pushdown::apply);
        };
    }

    private static Plan whatIsLeft(Plan input, Expr predicate) {
        List<Expr> tests = Exprs.conjuncts(predicate);
        List<Expr> left = tests.stream()
                .filter(test ->
                        !Exprs.anyMatch(test, Expr.Param.class::isInstance) || !isSafe(test) || !holdsOf(input, test))
                .toList();
        return left.size() == tests.size()
                ? new Plan.Filter(input, predicate)
                : left.isEmpty() ? input : new Plan.Filter(input, Exprs.and(left));
    }

    /** Whether every row has passed this test at its scan. */
    private static boolean holdsOf(Plan node, Expr test) {
        return switch (node) {
            case Plan.Filter(Plan input, Expr predicate) ->
                input.inputs().isEmpty() ? Exprs.conjuncts(predicate).contains(test) : holdsOf(input, test);
            case Plan.Project project ->
                below(List.of(test), project.outputs()).stream().anyMatch(moved -> holdsOf(project.input(), moved));
            case Plan.TopK top -> top.isFence() && holdsOf(top.input(), test);
            case Plan.Join join -> {
                int width = join.left().types().size();
                yield Exprs.columns(test).length() <= width
                        ? join.kind() != JoinKind.FULL && holdsOf(join.left(), test)
                        : join.kind() == JoinKind.INNER
                                && Exprs.columns(test).nextSetBit(0) >= width
                                && holdsOf(join.right(), Exprs.shiftColumns(test, -width));
            }
            default -> false;
        };
    }

    private static Plan push(Plan.Join join, List<Expr> above) {
        int width = join.left().types().size();
        JoinKind kind = join.kind();
        // What holds of every pair that matches. Above an outer join, a condition may hold of padded rows instead.
        List<Expr> ofPairs = withImplied(plus(kind == JoinKind.INNER ? above : onLeft(above, width), join.condition()));
        List<Expr> left = switch (kind) {
            case INNER, SEMI -> onLeft(ofPairs, width);
            case LEFT, ANTI -> onLeft(above, width);
            case FULL -> List.of();
        };
        List<Expr> right = kind == JoinKind.FULL
                ? List.of()
                : ofPairs.stream()
                        .filter(condition -> Exprs.columns(condition).nextSetBit(0) >= width)
                        .map(condition -> Exprs.shiftColumns(condition, -width))
                        .toList();
        return new Plan.Join(kind, push(join.left(), left), push(join.right(), right), join.condition());
    }

    private static List<Expr> onLeft(List<Expr> conditions, int width) {
        return conditions.stream()
                .filter(condition -> Exprs.columns(condition).length() <= width)
                .toList();
    }

    /** From {@code a = b} and {@code a < 5} follows {@code b < 5}, unless their collations differ. */
    private static List<Expr> withImplied(List<Expr> conditions) {
        Set<Expr> all = new LinkedHashSet<>(conditions);
        for (Expr link : conditions) {
            if (link instanceof Expr.Compare(Comparison operator, Expr.Column a, Expr.Column b)
                    && operator == Comparison.EQUAL
                    && a.type().collation().equals(b.type().collation())) {
                for (Expr known : conditions) {
                    if (known instanceof Expr.Compare(Comparison test, Expr column, Expr constant)
                            && Exprs.columns(constant).isEmpty()
                            && (column.equals(a) || column.equals(b))) {
                        all.add(new Expr.Compare(test, column.equals(a) ? b : a, constant));
                    }
                }
            }
        }
        return List.copyOf(all);
    }

    /** The conditions that read only outputs which are plain columns, in terms of those. */
    private static List<Expr> below(List<Expr> conditions, List<Expr> outputs) {
        return conditions.stream()
                .filter(condition -> Exprs.columns(condition).stream()
                        .allMatch(column -> column < outputs.size() && outputs.get(column) instanceof Expr.Column))
                .map(condition -> Exprs.substitute(condition, outputs))
                .toList();
    }

    private static List<Expr> plus(List<Expr> conditions, Expr predicate) {
        return Stream.concat(
                        conditions.stream(), Exprs.conjuncts(predicate).stream().filter(Pushdown::isSafe))
                .distinct()
                .toList();
    }

    /** It only compares columns with each other or with values that are the same for every row. */
    private static boolean isSafe(Expr condition) {
        return !Exprs.columns(condition).isEmpty()
                && switch (condition) {
                    case Expr.Column _ -> true;
                    case Expr.Call call
                    when call.name().equals(Builtins.ANY)
                            && call.arguments().getFirst().equals(Exprs.text("=")) ->
                        call.arguments().get(1) instanceof Expr.Column
                                && Exprs.columns(call.arguments().getLast()).isEmpty();
                    case Expr.Compare _, Expr.And _, Expr.Or _, Expr.Not _, Expr.IsNull _ ->
                        condition.children().stream()
                                .allMatch(part ->
                                        isSafe(part) || Exprs.columns(part).isEmpty());
                    default -> false;
                };
    }
}
