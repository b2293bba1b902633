package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.AggregateParts;
import io.freshet.plan.SortKey;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds where a subquery could fail on its own rows, which no outer row may be asking for.
 *
 * @param guarded whether it may be that no row asks for it at all. If not, only the parts that read the outer row count.
 */
record Hazards(BitSet outer, boolean guarded) {
    /** Common calls that fail for no row, and so are not worth a dearer plan. */
    private static final Set<String> HARMLESS = Set.of(
            "~~", "!~~", "~~*", "!~~*", "lower", "upper", "length", "btrim", "||", Exprs.KEY, AggregateParts.SORT_KEY);

    boolean areIn(Rel rel) {
        return inKeys(rel) || inConditions(rel);
    }

    /** In what it groups by, sorts by or expands. */
    boolean inKeys(Rel rel) {
        return anyPart(rel, part -> switch (part.step()) {
            case Step.Aggregate aggregate -> mayFail(aggregate.input(), aggregate.keys());
            case Step.Expand expand -> mayFail(expand.input(), expand.arrays());
            case Step.TopK top -> mayFail(top.input(), top.partition(), top.order());
            case Step.Window window -> mayFail(window.input(), window.partition(), window.order());
            default -> false;
        });
    }

    /** In the conditions that don't read the outer row. */
    private boolean inConditions(Rel rel) {
        return anyPart(
                rel,
                part -> part.step() instanceof Step.Filter(Rel input, Expr predicate)
                        && mayFail(
                                input,
                                Exprs.conjuncts(predicate).stream()
                                        .filter(conjunct -> !ColumnIds.uses(conjunct, outer))
                                        .toList()));
    }

    /** In the keys of its joins, that with the outer row included. A join computes those for all its rows, whichever outer rows there are. */
    boolean inComparedValues(Rel rel) {
        return anyPart(rel, part -> part.step().inputs().stream().anyMatch(input -> comparesFailingValue(part, input)));
    }

    /** The same for one input of its topmost operator. */
    boolean comparesFailingValue(Rel rel, Rel input) {
        Stream<Expr> tests = switch (rel.step()) {
            case Step.Filter filter ->
                Exprs.conjuncts(filter.predicate()).stream().filter(test -> ColumnIds.uses(test, outer));
            case Step.Join join -> Exprs.conjuncts(join.condition()).stream();
            default -> Stream.empty();
        };
        List<Expr> own = tests.flatMap(
                        test -> test instanceof Expr.Compare ? test.children().stream() : Stream.of(test))
                .filter(side -> !ColumnIds.uses(side, outer) && ColumnIds.uses(side, input.columnSet()))
                .toList();
        return !own.isEmpty() && mayFail(input, own);
    }

    static boolean mayFail(Rel input, List<Expr> values) {
        return values.stream().anyMatch(Hazards::canFail) || holdsErrors(input, ColumnIds.usedBy(values));
    }

    private static boolean mayFail(Rel input, List<Column> partition, List<SortKey> order) {
        BitSet keys = ColumnIds.usedBy(partition);
        order.forEach(key -> keys.set(key.column()));
        return holdsErrors(input, keys);
    }

    private static boolean holdsErrors(Rel rel, BitSet columns) {
        return rel.columnSet().intersects(columns)
                && switch (rel.step()) {
                    case Step.Project(Rel input, List<Expr> values) -> mayFail(input, giving(columns, rel, values));
                    case Step.Union(List<Rel> branches) ->
                        branches.stream().anyMatch(branch -> mayFail(branch, giving(columns, rel, branch.columns())));
                    case Step.Aggregate aggregate -> mayFail(aggregate.input(), aggregate.expressions());
                    case Step.Window window
                    when ColumnIds.usedBy(rel.addedColumns()).intersects(columns) ->
                        mayFail(window.input(), window.expressions()) || holdsErrors(window.input(), columns);
                    case Step other -> other.inputs().stream().anyMatch(input -> holdsErrors(input, columns));
                };
    }

    /** Of the values of all its columns, those of these. */
    private static List<Expr> giving(BitSet columns, Rel rel, List<? extends Expr> values) {
        return IntStream.range(0, values.size())
                .filter(i -> columns.get(rel.columns().get(i).index()))
                .<Expr>mapToObj(values::get)
                .toList();
    }

    private static boolean canFail(Expr value) {
        return switch (value) {
            case Expr.Call call when !HARMLESS.contains(call.name()) -> true;
            case Expr.Cast _, Expr.Literal _ -> Exprs.canFail(value);
            default -> value.children().stream().anyMatch(Hazards::canFail);
        };
    }

    /** Nothing can be pushed into a recursion, so that is left as it is. */
    private boolean anyPart(Rel rel, Predicate<Rel> test) {
        return (guarded || rel.dependsOn(outer))
                && !(rel.step() instanceof Step.Recursive)
                && (test.test(rel) || rel.step().inputs().stream().anyMatch(input -> anyPart(input, test)));
    }
}
