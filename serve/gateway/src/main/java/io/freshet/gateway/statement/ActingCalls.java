package io.freshet.gateway.statement;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.HostedCalls;
import io.freshet.expr.resolve.Resolver;
import io.freshet.gateway.system.Demands;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.WindowCall;
import io.freshet.sql.bound.ActingMark;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Rewrites a query so that it asks for just those calls with an effect that PostgreSQL would make. A call is made once its
 * {@linkplain Demands placeholder} reaches the result, and once for equal arguments. Left at that, a column that nobody reads would
 * take no lock, equal rows would take it once, and a condition under a LIMIT would take every row's.
 */
final class ActingCalls {
    static final List<WindowCall> ROW_NUMBER = List.of(new WindowCall.Rank(WindowCall.Ranking.ROW_NUMBER));

    private final Resolver resolver = new Resolver();

    private ActingCalls() {}

    static Bound.Select in(Bound.Select select) {
        ActingCalls calls = new ActingCalls();
        Plan plan = calls.counted(forced(select.plan(), ColumnUse.all(select.plan())));
        return new Bound.Select(
                select.columns(),
                Hoisting.limited(plan, select.order(), select.offset(), select.limit()),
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
        if (node instanceof Plan.Filter(Plan outer, Expr mark) && ActingMark.COPY.isIn(mark)) {
            // A copy must wait for no call that its original doesn't.
            return new Plan.Filter(forced(outer, ColumnUse.all(outer)), mark);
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
            plan = new Plan.Filter(plan, awaiting(List.of(columnOf(plan, column))));
        }
        return plan;
    }

    /** Numbers the rows that give a call equal arguments, where it matters how often that is made. A recursion can't be numbered. */
    private Plan counted(Plan node) {
        if (node instanceof Plan.Recursive) {
            if (!partsOf(node, Demands::isCounted).isEmpty()) {
                throw SqlException.unsupported(
                        "a session's advisory lock in a recursive query, rather than on its result,");
            }
            return node;
        }
        Plan plan = node.mapInputs(this::counted);
        Set<Expr> calls = partsOf(plan.mapInputs(ActingCalls::blank), Demands::isCounted);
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

    /** The parts of a tree's expressions that pass a test. */
    static Set<Expr> partsOf(Plan plan, Predicate<Expr> test) {
        Set<Expr> parts = new LinkedHashSet<>();
        var _ = plan.mapExpressions(expr -> {
            Exprs.forEach(expr, part -> {
                if (test.test(part)) {
                    parts.add(part);
                }
            });
            return expr;
        });
        return parts;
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

    static Expr once(Expr decided, Expr value) {
        return when(decided, value, Exprs.nullOf(value.type()));
    }

    /** Whether none of the values is an error. This asks for no call. */
    static Expr isKnown(List<Expr> values) {
        return Exprs.and(Lists.map(values, value -> new Expr.IsNull(Exprs.errorOf(value))));
    }

    /** True, or the first error among the values. */
    static Expr awaiting(List<Expr> values) {
        return Exprs.and(Lists.map(values, value -> when(isKnown(List.of(value)), Exprs.TRUE, new Expr.IsNull(value))));
    }

    static Plan extended(Plan plan, List<Expr> values) {
        return new Plan.Project(plan, Lists.concat(columnsOf(plan), values));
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
