package io.freshet.gateway.statement;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.function.HostedCalls;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A plan with its calls that act taken to the top: it gives the outputs of those rows that meet the condition.
 *
 * @param pending the columns of the rows that are errors until some call has been made
 */
record Hoisted(Plan rows, BitSet pending, Expr condition, List<Expr> outputs) {
    static Hoisted of(Plan plan) {
        Hoisted hoisted = switch (plan) {
            case Plan.Project(Plan input, List<Expr> outputs) -> of(input).project(outputs);
            case Plan.Filter(Plan input, Expr predicate) -> of(input).filter(predicate);
            case Plan.UnionAll(List<Plan> branches) ->
                union(branches.stream().map(Hoisted::of).toList(), plan);
            case Plan.Join join -> of(join);
            case Plan.TopK top when onlyTellsRowsApart(top) -> of(top.input()).numbered(top);
            default -> unchanged(plan);
        };
        return hoisted.orElse(plan);
    }

    /** Whether an expression over the rows may have to wait for a call. */
    boolean waits(Expr expr) {
        return HostedCalls.actIn(expr) || Exprs.columns(expr).intersects(pending);
    }

    /** The rows that meet the condition, or may yet. */
    Plan candidates() {
        return new Plan.Filter(rows, HostedCalls.mayHold(condition));
    }

    private static Hoisted of(Plan.Join join) {
        int width = join.left().types().size();
        BitSet keys = Exprs.columns(join.condition())
                .get(width, width + join.right().types().size());
        return switch (join.kind()) {
            case INNER ->
                (isLoneRow(join.left()) ? unchanged(join.left()) : of(join.left()))
                        .join(join, isLoneRow(join.right()) ? unchanged(join.right()) : ofGroups(join.right(), keys));
            case SEMI, ANTI -> of(join.left()).join(join, unchanged(join.right()));
            case LEFT -> of(join.left()).join(join, ofGroups(join.right(), keys));
            case FULL -> unchanged(join);
        };
    }

    /** A SELECT without FROM takes a lock that is wanted even if the other side has no rows. */
    private static boolean isLoneRow(Plan side) {
        return side.inputs().size() == 1 ? isLoneRow(side.inputs().getFirst()) : ActingCalls.isOneRow(side);
    }

    /** Of a plan whose rows are wanted a group at a time, as those of a correlated subquery are. These columns choose the group. */
    private static Hoisted ofGroups(Plan plan, BitSet keys) {
        Hoisted hoisted = switch (plan) {
            case Plan.Project(Plan input, List<Expr> outputs) -> {
                BitSet below = new BitSet();
                keys.stream().forEach(key -> below.or(Exprs.columns(outputs.get(key))));
                yield ofGroups(input, below).project(outputs);
            }
            case Plan.Filter(Plan input, Expr predicate)
            when Exprs.readsOnly(predicate, keys::get) -> ofGroups(input, keys).filter(predicate);
            case Plan.TopK top
            when givesWholePartitions(top) && keys.stream().allMatch(top.partition()::contains) ->
                of(top.input()).standingIn(top.partition());
            case Plan.Aggregate aggregate
            when !keys.isEmpty() && keys.length() <= aggregate.keys().size() ->
                of(aggregate.input()).aggregate(aggregate);
            default -> of(plan);
        };
        return hoisted.orElse(plan);
    }

    private static boolean givesWholePartitions(Plan.TopK top) {
        return !top.partition().isEmpty()
                && top.offset() == 0
                && top.limit() == ActingCalls.ALREADY_CUT
                && !top.numbered();
    }

    private static boolean onlyTellsRowsApart(Plan.TopK top) {
        return top.numbered() && top.order().isEmpty() && top.offset() == 0 && top.limit() == Plan.TopK.NO_LIMIT;
    }

    private static Hoisted unchanged(Plan plan) {
        return new Hoisted(plan, new BitSet(), Exprs.TRUE, ActingCalls.columnsOf(plan));
    }

    /** Each branch gets columns of its own, after one with its number. So the first branch's rows are tried first. */
    private static Hoisted union(List<Hoisted> branches, Plan union) {
        if (branches.stream().noneMatch(Hoisted::hasCalls)) {
            return unchanged(union);
        }
        List<Expr> blank = Stream.concat(
                        Stream.of(SqlType.INT8), branches.stream().flatMap(branch -> branch.rows.types().stream()))
                .<Expr>map(Exprs::nullOf)
                .toList();
        List<Plan> widened = new ArrayList<>();
        List<Hoisted> placed = new ArrayList<>();
        BitSet pending = new BitSet();
        int start = 1;
        for (Hoisted branch : branches) {
            List<Expr> row = new ArrayList<>(blank);
            row.set(0, Exprs.int8(placed.size()));
            placed.add(branch.shifted(start));
            pending.or(placed.getLast().pending);
            for (Expr column : ActingCalls.columnsOf(branch.rows)) {
                row.set(start++, column);
            }
            widened.add(new Plan.Project(branch.rows, row));
        }
        List<SqlType> types = union.types();
        return new Hoisted(
                new Plan.UnionAll(widened),
                pending,
                byBranch(placed, Hoisted::condition, SqlType.BOOLEAN),
                IntStream.range(0, types.size())
                        .mapToObj(i -> byBranch(placed, branch -> branch.outputs.get(i), types.get(i)))
                        .toList());
    }

    private static Expr byBranch(List<Hoisted> branches, Function<Hoisted, Expr> part, SqlType type) {
        Expr number = new Expr.Column(0, SqlType.INT8);
        return new Expr.Case(
                IntStream.range(0, branches.size())
                        .mapToObj(i -> new Expr.When(
                                new Expr.Compare(Comparison.EQUAL, number, Exprs.int8(i)), part.apply(branches.get(i))))
                        .toList(),
                Exprs.nullOf(type),
                type);
    }

    private static Expr once(Expr decided, Expr value) {
        return ActingCalls.when(decided, value, Exprs.nullOf(value.type()));
    }

    private boolean hasCalls() {
        return waits(condition) || outputs.stream().anyMatch(this::waits);
    }

    private Hoisted orElse(Plan original) {
        return hasCalls() ? this : unchanged(original);
    }

    private Hoisted project(List<Expr> values) {
        return new Hoisted(
                rows,
                pending,
                condition,
                values.stream().map(each -> Exprs.substitute(each, outputs)).toList());
    }

    private Hoisted filter(Expr predicate) {
        List<Expr> tests = Exprs.conjuncts(Exprs.and(condition, Exprs.substitute(predicate, outputs)));
        return new Hoisted(
                new Plan.Filter(
                        rows,
                        Exprs.and(tests.stream().filter(test -> !waits(test)).toList())),
                pending,
                Exprs.and(tests.stream().filter(this::waits).toList()),
                outputs);
    }

    /** A row that fails the condition makes way for another of its partition, so only these columns are known until then. */
    private Hoisted standingIn(List<Integer> partition) {
        return new Hoisted(
                rows,
                pending,
                condition,
                IntStream.range(0, outputs.size())
                        .mapToObj(i -> partition.contains(i) ? outputs.get(i) : once(condition, outputs.get(i)))
                        .toList());
    }

    private Hoisted numbered(Plan.TopK original) {
        List<Expr> keys = original.partition().stream().map(outputs::get).toList();
        if (keys.stream().anyMatch(this::waits)) {
            return unchanged(original);
        }
        int width = rows.types().size();
        Plan numbered = new Plan.TopK(
                new Plan.Project(
                        candidates(),
                        Stream.concat(ActingCalls.columnsOf(rows).stream(), keys.stream())
                                .toList()),
                IntStream.range(width, width + keys.size()).boxed().toList(),
                List.of(),
                0,
                Plan.TopK.NO_LIMIT,
                true);
        Expr number = ActingCalls.columnOf(numbered, width + keys.size());
        return new Hoisted(
                numbered,
                pending,
                condition,
                Stream.concat(outputs.stream(), Stream.of(number)).toList());
    }

    /** A group waits for the calls of all its rows. */
    private Hoisted aggregate(Plan.Aggregate original) {
        List<Expr> keys = project(original.keys()).outputs;
        if (!waits(condition) || keys.stream().anyMatch(this::waits)) {
            return unchanged(original);
        }
        Plan input = new Plan.Project(
                candidates(),
                Stream.concat(outputs.stream(), Stream.of(condition)).toList());
        AggregateCall all = AggregateCall.of(
                AggregateKind.MIN, List.of(ActingCalls.columnOf(input, outputs.size())), SqlType.BOOLEAN);
        Plan groups = new Plan.Aggregate(
                input,
                original.keys(),
                Stream.concat(original.calls().stream(), Stream.of(all)).toList());
        int last = original.types().size();
        BitSet undecided = new BitSet();
        undecided.set(last);
        Expr decided = ActingCalls.columnOf(groups, last);
        List<Expr> results = new ArrayList<>(ActingCalls.columnsOf(original));
        results.subList(keys.size(), last).replaceAll(result -> once(decided, result));
        return new Hoisted(groups, undecided, decided, results);
    }

    /** The same for the right side of a left join: a row of NULLs meets the condition, and no output is known before that is. */
    private Hoisted paddable() {
        if (!hasCalls()) {
            return this;
        }
        Plan marked = new Plan.Project(
                candidates(),
                Stream.concat(ActingCalls.columnsOf(rows).stream(), Stream.of(Exprs.TRUE))
                        .toList());
        Expr present = ActingCalls.columnOf(marked, rows.types().size());
        Expr given = ActingCalls.when(present, condition, Exprs.FALSE);
        return new Hoisted(
                marked,
                pending,
                ActingCalls.when(present, condition, Exprs.TRUE),
                outputs.stream().map(output -> once(given, output)).toList());
    }

    /** With expressions for a row in which this one's starts at a later column. */
    private Hoisted shifted(int start) {
        BitSet moved = new BitSet();
        pending.stream().forEach(column -> moved.set(start + column));
        return new Hoisted(
                rows,
                moved,
                Exprs.shiftColumns(condition, start),
                outputs.stream()
                        .map(output -> Exprs.shiftColumns(output, start))
                        .toList());
    }

    private Hoisted join(Plan.Join join, Hoisted right) {
        Hoisted pairs = beside(right, JoinKind.INNER, Exprs.TRUE);
        Expr on = Exprs.substitute(join.condition(), pairs.outputs);
        return pairs.waits(on)
                ? unchanged(join)
                : beside(join.kind() == JoinKind.LEFT ? right.paddable() : right, join.kind(), on);
    }

    private Hoisted beside(Hoisted other, JoinKind kind, Expr on) {
        Hoisted right = other.shifted(rows.types().size());
        right.pending.or(pending);
        return new Hoisted(
                new Plan.Join(kind, rows, right.rows, on),
                right.pending,
                Exprs.and(condition, right.condition),
                kind.keepsRight()
                        ? Stream.concat(outputs.stream(), right.outputs.stream())
                                .toList()
                        : outputs);
    }
}
