package io.freshet.gateway.statement;

import io.freshet.core.SqlException;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.HostedCalls;
import io.freshet.expr.resolve.Resolver;
import io.freshet.gateway.system.Demands;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rewrites a query so that it asks for just those calls with an effect that PostgreSQL would make. A call is made once its
 * {@linkplain Demands placeholder} reaches the result, and once for equal arguments. Left at that, a column that nobody reads would
 * take no lock, equal rows would take it once, and a condition under a LIMIT would take every row's.
 */
final class ActingCalls {
    /** The limit of rows that are cut already. Unlike none, it keeps a condition above from dropping a row before its call is made. */
    static final long ALREADY_CUT = Integer.MAX_VALUE;

    private static final List<WindowCall> ROW_NUMBER = List.of(new WindowCall.Rank(WindowCall.Ranking.ROW_NUMBER));

    private final Resolver resolver = new Resolver();

    private ActingCalls() {}

    static Bound.Select in(Bound.Select select) {
        ActingCalls calls = new ActingCalls();
        Plan plan = calls.counted(forced(select.plan(), ColumnUse.all(select.plan())));
        return new Bound.Select(
                select.columns(),
                calls.lazily(calls.underLimits(plan), List.of(), select.order(), select.offset(), select.limit()),
                select.order(),
                select.offset(),
                select.limit());
    }

    /** Has each row depend on its calls, whether or not their columns are read. EXISTS computes none of its query's. */
    private static Plan forced(Plan node, BitSet read) {
        if (node instanceof Plan.Join(var kind, Plan left, Plan.Project right, Expr condition)
                && !kind.keepsRight()
                && ColumnUse.ofInputs(node, read).getLast().isEmpty()) {
            return new Plan.Join(
                    kind, forced(left, ColumnUse.ofInputs(node, read).getFirst()), right, condition);
        }
        BitSet unread = new BitSet();
        List<List<Expr>> rows = switch (node) {
            case Plan.Project project -> List.of(project.outputs());
            case Plan.Values values -> values.rows();
            default -> List.of();
        };
        rows.forEach(row -> IntStream.range(0, row.size())
                .filter(column -> !read.get(column) && HostedCalls.actIn(row.get(column)))
                .forEach(unread::set));
        BitSet needed = (BitSet) read.clone();
        needed.or(unread);
        Iterator<BitSet> used = ColumnUse.ofInputs(node, needed).iterator();
        Plan plan = node.mapInputs(input -> forced(input, used.next()));
        for (int column : unread.stream().toArray()) {
            Expr value = columnOf(plan, column);
            plan = new Plan.Filter(
                    plan, when(new Expr.IsNull(Exprs.errorOf(value)), Exprs.TRUE, new Expr.IsNull(value)));
        }
        return plan;
    }

    /** Numbers the rows that give a call equal arguments, where it matters how often that is made. A recursion can't be numbered. */
    private Plan counted(Plan node) {
        if (node instanceof Plan.Recursive) {
            return node;
        }
        Plan plan = node.mapInputs(this::counted);
        Set<Expr> calls = new LinkedHashSet<>();
        var _ = plan.mapInputs(ActingCalls::blank).mapExpressions(expr -> {
            Exprs.forEach(
                    expr, part -> Stream.of(part).filter(Demands::isCounted).forEach(calls::add));
            return expr;
        });
        if (calls.isEmpty() || plan.inputs().stream().allMatch(ActingCalls::isOneRow)) {
            return plan;
        }
        if (!(plan instanceof Plan.Project || plan instanceof Plan.Filter || plan instanceof Plan.Aggregate)) {
            throw SqlException.unsupported(
                    "a session's advisory lock in the condition of a join, or as an argument of a window or set function,");
        }
        Plan input = plan.inputs().getFirst();
        if (plan instanceof Plan.Filter filter) {
            // The other conditions may find their rows by a key.
            List<Expr> conjuncts = Exprs.conjuncts(filter.predicate());
            input = new Plan.Filter(
                    input,
                    Exprs.and(conjuncts.stream()
                            .filter(each -> !HostedCalls.actIn(each))
                            .toList()));
            plan = new Plan.Filter(
                    input,
                    Exprs.and(conjuncts.stream().filter(HostedCalls::actIn).toList()));
        }
        Map<Expr, Expr> numbered = new HashMap<>();
        for (Expr call : calls) {
            input = new Plan.Window(input, Exprs.columns(call).stream().boxed().toList(), List.of(), ROW_NUMBER);
            numbered.put(
                    call, Demands.numbered(call, columnOf(input, input.types().size() - 1), resolver));
        }
        Plan rows = input;
        Plan rewritten = plan.mapInputs(ActingCalls::blank)
                .mapExpressions(expr -> replaced(expr, numbered))
                .mapInputs(_ -> rows);
        return plan instanceof Plan.Filter ? new Plan.Project(rewritten, columnsOf(plan)) : rewritten;
    }

    private static Expr replaced(Expr expr, Map<Expr, Expr> replacements) {
        return replacements.getOrDefault(expr, expr).mapChildren(child -> replaced(child, replacements));
    }

    private Plan underLimits(Plan node) {
        Plan plan = node.mapInputs(this::underLimits);
        return switch (plan) {
            case Plan.TopK top
            when top.limit() != Plan.TopK.NO_LIMIT -> under(top, Exprs.int8(top.offset()), Exprs.int8(top.limit()));
            case Plan.Filter(Plan input, Expr predicate) ->
                Exprs.conjuncts(predicate).stream()
                        .filter(ActingCalls::isLimit)
                        .findFirst()
                        .<Plan>map(limit -> new Plan.Filter(underCount(input, limit), predicate))
                        .orElse(plan);
            default -> plan;
        };
    }

    /** A LIMIT that is no constant is bound as {@code number - offset <= coalesce(limit, none)}, over numbered rows. */
    private static boolean isLimit(Expr test) {
        return test instanceof Expr.Compare(Comparison operator, Expr place, Expr.Coalesce most)
                && operator == Comparison.LESS_OR_EQUAL
                && place.children().size() == 2
                && most.children().getLast().equals(Exprs.int8(Plan.TopK.NO_LIMIT));
    }

    private Plan underCount(Plan rows, Expr test) {
        if (rows instanceof Plan.Project(Plan input, List<Expr> outputs)) {
            return new Plan.Project(underCount(input, Exprs.substitute(test, outputs)), outputs);
        }
        Expr place = test.children().getFirst();
        Expr offset = place.children().getLast();
        Expr limit = test.children().getLast().children().getFirst();
        if (rows instanceof Plan.TopK top
                && top.numbered()
                && place.children().getFirst().equals(columnsOf(top).getLast())
                && Exprs.columns(offset).isEmpty()
                && Exprs.columns(limit).isEmpty()) {
            return under(top, offset, limit);
        }
        if (!limit.equals(Exprs.nullOf(SqlType.INT8)) && numbersRowsThatWait(rows)) {
            throw SqlException.unsupported(
                    "an advisory lock in a condition, under a LIMIT or OFFSET that is a subquery,");
        }
        return rows;
    }

    private static boolean numbersRowsThatWait(Plan plan) {
        if (plan instanceof Plan.TopK top) {
            Hoisted rows = Hoisted.of(top.input());
            return rows.waits(rows.condition());
        }
        return !plan.inputs().isEmpty() && numbersRowsThatWait(plan.inputs().getFirst());
    }

    private Plan under(Plan.TopK top, Expr offset, Expr limit) {
        Plan first = lazily(top.input(), top.partition(), top.order(), offset, limit);
        return first.equals(top.input())
                        || !knownPartOf(top.order(), Hoisted.of(top.input())).equals(top.order())
                ? top.mapInputs(_ -> first)
                : new Plan.TopK(first, top.partition(), top.order(), top.offset(), ALREADY_CUT, top.numbered());
    }

    /** The rows that pass a condition or may yet are put in order, and only those that the limit takes depend on it. */
    private Plan lazily(Plan plan, List<Integer> partition, List<SortKey> order, Expr offset, Expr limit) {
        if (limit instanceof Expr.Literal none && none.value().isNull()) {
            return plan;
        }
        Hoisted hoisted = Hoisted.of(plan);
        Plan input = hoisted.rows();
        Expr acting = hoisted.condition();
        List<Expr> outputs = hoisted.outputs();
        List<SortKey> known = knownPartOf(order, hoisted);
        List<Expr> keys = Stream.concat(partition.stream(), known.stream().map(SortKey::column))
                .map(outputs::get)
                .toList();
        if (!hoisted.waits(acting) || keys.stream().anyMatch(hoisted::waits)) {
            return plan;
        }
        int width = input.types().size();
        List<SortKey> ranking = new ArrayList<>();
        known.forEach(key -> ranking.add(
                new SortKey(width + partition.size() + ranking.size(), key.descending(), key.nullsFirst())));
        Plan ranked = new Plan.Window(
                new Plan.Project(
                        hoisted.candidates(),
                        Stream.concat(columnsOf(input).stream(), keys.stream()).toList()),
                IntStream.range(width, width + partition.size()).boxed().toList(),
                ranking,
                known.equals(order) ? ROW_NUMBER : List.of(new WindowCall.Rank(WindowCall.Ranking.RANK)));
        Expr place = resolver.operator(
                "-",
                columnOf(ranked, width + keys.size()),
                new Expr.Coalesce(List.of(offset, Exprs.int8(0)), SqlType.INT8));
        return new Plan.Project(
                new Plan.Filter(ranked, when(resolver.operator(">", place, limit), Exprs.FALSE, acting)), outputs);
    }

    /** The keys before the first that waits for a call. Rows that tie on them are all tried. */
    private static List<SortKey> knownPartOf(List<SortKey> order, Hoisted rows) {
        return order.stream()
                .takeWhile(key -> !rows.waits(rows.outputs().get(key.column())))
                .toList();
    }

    static boolean isOneRow(Plan plan) {
        return plan instanceof Plan.Values values && values.rows().size() == 1;
    }

    /** Stands in for an input, so that only a node's own expressions are visited. */
    private static Plan blank(Plan input) {
        return new Plan.Values(input.types(), List.of());
    }

    static Expr when(Expr condition, Expr result, Expr otherwise) {
        return new Expr.Case(List.of(new Expr.When(condition, result)), otherwise, result.type());
    }

    static Expr columnOf(Plan plan, int place) {
        return new Expr.Column(place, plan.types().get(place));
    }

    static List<Expr> columnsOf(Plan plan) {
        return IntStream.range(0, plan.types().size())
                .mapToObj(place -> columnOf(plan, place))
                .toList();
    }
}
