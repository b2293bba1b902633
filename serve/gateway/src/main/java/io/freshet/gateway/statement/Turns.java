package io.freshet.gateway.statement;

import static io.freshet.gateway.statement.ActingCalls.awaiting;
import static io.freshet.gateway.statement.ActingCalls.columnOf;
import static io.freshet.gateway.statement.ActingCalls.columnsOf;
import static io.freshet.gateway.statement.ActingCalls.extended;
import static io.freshet.gateway.statement.ActingCalls.isKnown;
import static io.freshet.gateway.statement.ActingCalls.once;
import static io.freshet.gateway.statement.ActingCalls.when;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import io.freshet.sql.bound.ActingMark;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Rows that make their calls one after another, in each partition.
 *
 * @param order reads a row that is followed by its partition and its keys
 */
record Turns(Hoisted input, List<Expr> partition, List<Expr> keys, List<SortKey> order) {
    private static final Frame SO_FAR = new Frame(new Edge.Unbounded(), new Edge.Rows(0));

    /** Of rows that tie so far, those whose next key waits for a call go first, and stay undecided until it is known. */
    static Turns of(Hoisted rows, List<Integer> partition, List<SortKey> order) {
        List<Expr> keys = new ArrayList<>();
        List<Expr> awaited = new ArrayList<>();
        List<SortKey> ranking = new ArrayList<>();
        int start = rows.rows().types().size() + partition.size();
        for (SortKey sort : order) {
            Expr key = rows.outputs().get(sort.column());
            if (rows.waits(key)) {
                awaited.add(key);
                key = sort.nullsFirst() ? key : earliest(key);
                ranking.add(new SortKey(start + keys.size(), false, false));
                keys.add(isKnown(List.of(key)));
            }
            ranking.add(new SortKey(start + keys.size(), sort.descending(), sort.nullsFirst()));
            keys.add(rows.orNull(key));
        }
        return new Turns(
                new Hoisted(
                        rows.rows(), rows.pending(), Exprs.and(rows.condition(), awaiting(awaited)), rows.outputs()),
                Lists.map(partition, rows.outputs()::get),
                keys,
                ranking);
    }

    /** A key that will be some value or NULL, as on the right of a left join, sorts no earlier than that value. */
    private static Expr earliest(Expr key) {
        return key instanceof Expr.Case(List<Expr.When> branches, Expr value, SqlType type)
                        && branches.stream().allMatch(branch -> branch.result().equals(Exprs.nullOf(type)))
                ? when(isKnown(List.of(key)), key, earliest(value))
                : key;
    }

    /** Whether each row's partition is known before any call is made. */
    boolean areKnown() {
        return partition.stream().noneMatch(input::waits);
    }

    Plan first(Expr offset, Expr limit) {
        Resolver resolver = new Resolver();
        Expr skipped = new Expr.Coalesce(List.of(offset, Exprs.int8(0)), SqlType.INT8);
        Expr most = new Expr.Coalesce(List.of(limit, Exprs.int8(Plan.TopK.NO_LIMIT)), SqlType.INT8);
        return first(number -> resolver.operator("<=", resolver.operator("-", number, skipped), most));
    }

    /** For a limit that is read to its end: of the rows that pass the condition or may yet, only those that it takes depend on that. */
    Plan first(UnaryOperator<Expr> takesNumber) {
        if (!input.hasUndecidedRows()) {
            return input.plan();
        }
        if (!areKnown()) {
            if (input.rows().find(Plan.Recursive.class).stream().anyMatch(Turns::startsFromDistinctRows)) {
                throw Hoisting.refusal("in a correlated recursion");
            }
            return input.plan();
        }
        Plan ranked = window(ActingCalls.ROW_NUMBER);
        return new Plan.Project(
                new Plan.Filter(
                        ranked, when(takesNumber.apply(columnsOf(ranked).getLast()), input.condition(), Exprs.FALSE)),
                input.outputs());
    }

    /** For a limit below another. Its candidates are all the rows that it would take if enough of those before them failed. */
    Hoisted cut(Plan.TopK top) {
        if (!input.hasUndecidedRows() || onlyTellsRowsApart(top)) {
            Plan.Window sorted = window(List.of());
            Plan rows = new Plan.TopK(
                    sorted.input(), sorted.partition(), sorted.order(), top.offset(), top.limit(), top.numbered());
            return new Hoisted(
                    rows,
                    input.pending(),
                    input.condition(),
                    top.numbered()
                            ? Lists.append(input.outputs(), columnsOf(rows).getLast())
                            : input.outputs());
        }
        Expr number = new Expr.Column(input.outputs().size(), SqlType.INT8);
        long end = top.offset() + Math.min(top.limit(), Plan.TopK.NO_LIMIT - top.offset());
        return ranked(List.of(new WindowCall.Rank(WindowCall.Ranking.ROW_NUMBER)))
                .filter(Exprs.and(
                        new Expr.Compare(Comparison.GREATER, number, Exprs.int8(top.offset())),
                        new Expr.Compare(Comparison.LESS_OR_EQUAL, ActingMark.PLACE.on(number), Exprs.int8(end))))
                .project(columnsOf(top));
    }

    /**
     * The rows with their ranks. Each waits for the first undecided row up to itself, so that call is made even if a condition above
     * drops its row. Its rank is {@link ActingCalls#once} the least that it can get.
     */
    Hoisted ranked(List<WindowCall.Rank> ranks) {
        if (!input.hasUndecidedRows()) {
            Plan.Window rows = window(List.copyOf(ranks));
            List<Expr> added = columnsOf(rows)
                    .subList(rows.input().types().size(), rows.types().size());
            return new Hoisted(rows, input.pending(), input.condition(), Lists.concat(input.outputs(), added));
        }
        Expr decided = isKnown(List.of(input.condition()));
        AggregateCall count = AggregateCall.of(AggregateKind.COUNT, List.of(once(decided, Exprs.TRUE)), SqlType.INT8);
        List<WindowCall> calls = new ArrayList<>(ActingCalls.ROW_NUMBER);
        calls.add(new WindowCall.Aggregated(count, SO_FAR));
        ranks.forEach(rank -> calls.add(
                switch (rank.ranking()) {
                    case ROW_NUMBER -> new WindowCall.Aggregated(count, new Frame(SO_FAR.start(), new Edge.Rows(-1)));
                    case RANK -> new WindowCall.Aggregated(count, new Frame(SO_FAR.start(), new Edge.Peers(-1)));
                    case DENSE_RANK -> rank;
                }));
        Plan.Window counted = window(calls);
        int turn = counted.input().types().size();
        int flag = counted.types().size();
        Plan blocked = new Plan.Window(
                extended(counted, List.of(decided)),
                counted.partition(),
                List.of(new SortKey(flag, false, false), new SortKey(turn, false, false)),
                List.of(new WindowCall.Pick(input.condition(), 1, SO_FAR)));
        Expr passed = columnOf(blocked, turn + 1);
        Expr condition = when(
                new Expr.Compare(Comparison.EQUAL, passed, columnOf(blocked, turn)),
                Exprs.TRUE,
                columnOf(blocked, flag + 1));
        List<Expr> outputs = new ArrayList<>(input.outputs());
        for (int i = 2; i < calls.size(); i++) {
            Expr result = columnOf(blocked, turn + i);
            outputs.add(once(
                    condition,
                    calls.get(i) instanceof WindowCall.Rank
                            ? result
                            : new Resolver().operator("+", result, Exprs.int8(1))));
        }
        BitSet pending = (BitSet) input.pending().clone();
        pending.set(flag + 1);
        // A limit without an order goes by the whole row, so that starts with its turn.
        return new Hoisted(
                        new Plan.Project(blocked, Lists.concat(List.of(columnOf(blocked, turn)), columnsOf(blocked))),
                        pending,
                        condition,
                        outputs)
                .shifted(1);
    }

    /** As a recursion does that is computed for an outer query's rows. */
    private static boolean startsFromDistinctRows(Plan.Recursive recursion) {
        return recursion.base().find(Plan.Aggregate.class).stream()
                .anyMatch(groups -> groups.calls().isEmpty());
    }

    private static boolean onlyTellsRowsApart(Plan.TopK top) {
        return top.numbered() && top.order().isEmpty() && top.offset() == 0 && top.limit() == Plan.TopK.NO_LIMIT;
    }

    private Plan.Window window(List<WindowCall> calls) {
        int width = input.rows().types().size();
        return new Plan.Window(
                extended(input.candidates(), Lists.concat(partition, keys)),
                IntStream.range(width, width + partition.size()).boxed().toList(),
                order,
                calls);
    }
}
