package io.freshet.gateway.statement;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.gateway.query.CompiledQuery;
import io.freshet.gateway.system.SystemFunctions;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.Write;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.SessionCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where a statement uses the results of its session calls, which decides whether each call is made, and may fail it. */
public final class CallUses {
    private final Planned planned;
    private final Statement syntax;

    /** By parameter: those that it reads at all, and those that it reads outside any branch of a CASE or a COALESCE. */
    private final BitSet read = new BitSet();

    private final BitSet unguarded = new BitSet();

    public CallUses(Planned planned, Statement syntax) {
        this.planned = planned;
        this.syntax = syntax;
        expressions(planned.prepared().statement()).forEach(expr -> note(expr, true, read, unguarded));
        planned.prepared()
                .sessionCalls()
                .forEach(call -> call.arguments().forEach(expr -> note(expr, false, read, unguarded)));
    }

    /** Whether the call's error can wait until an expression needs its value. Otherwise it might be taken for a key. */
    public boolean mayFailLater(int call) {
        if (!planned.prepared().sessionCalls().get(call).name().equals(SystemFunctions.CURRENT_SETTING)) {
            return !unguarded.get(parameter(call));
        }
        // PostgreSQL's planner reads a setting that a condition compares with, to estimate the rows.
        BitSet tested = new BitSet();
        conditions().forEach(condition -> note(condition, true, new BitSet(), tested));
        return !tested.get(parameter(call));
    }

    private Stream<Expr> conditions() {
        CompiledQuery query = planned.compiled();
        if (query == null) {
            return planned.prepared().statement() instanceof Bound.Modify modify
                    ? modify.writes().stream().flatMap(CallUses::conditions)
                    : expressions(planned.prepared().statement()).stream();
        }
        Plan plan = query.select().plan();
        return Stream.concat(
                plan.find(Plan.Filter.class).stream().map(Plan.Filter::predicate),
                plan.find(Plan.Join.class).stream().map(Plan.Join::condition));
    }

    private static Stream<Expr> conditions(Write write) {
        return switch (write) {
            case Write.Returning returning -> conditions(returning.write());
            case Write.Update update -> Stream.of(update.where());
            case Write.Delete delete -> Stream.of(delete.where());
            case Write.Insert _, Write.Upsert _, Write.Truncate _ -> Stream.empty();
        };
    }

    /** Fails with 0A000 unless a cursor that needs this call at all needs it for its first row. */
    public void requireAtFirstRow(int call) {
        if ((read.get(parameter(call)) && !unguarded.get(parameter(call)))
                || !planned.query().select().plan().find(Plan.UnionAll.class).isEmpty()) {
            throw refusal("that only some of a cursor's rows need");
        }
    }

    /**
     * Whether a call with an effect is made before the statement runs. If not, it is made once a trial run needs its value.
     *
     * @throws SqlException 0A000 if no trial could tell
     */
    public boolean isMadeRegardless(int call) {
        int parameter = parameter(call);
        if (planned.prepared().statement() instanceof Bound.Modify) {
            if (insertedValues().stream().noneMatch(value -> reads(value, parameter)) && read.get(parameter)) {
                throw refusal("in a write, other than among the VALUES of an INSERT");
            }
            return !read.get(parameter) && isInUnreadColumn();
        }
        if (planned.compiled() == null && read.get(parameter)) {
            if (!unguarded.get(parameter)) {
                throw refusal("under a CASE or COALESCE in a subscription");
            }
            return true;
        }
        return !read.get(parameter) && isInUnreadColumn();
    }

    /** The expressions of the rows that a plain INSERT adds, or none for any other statement. */
    public List<Expr> insertedValues() {
        Write write = planned.prepared().statement() instanceof Bound.Modify modify
                ? modify.writes().getFirst()
                : null;
        write = write instanceof Write.Returning returning ? returning.write() : write;
        write = write instanceof Write.Upsert upsert ? upsert.insert() : write;
        return write instanceof Write.Insert insert
                ? insert.rows().stream().flatMap(List::stream).toList()
                : List.of();
    }

    public int parameter(int call) {
        return planned.prepared().parameterTypes().size() + call;
    }

    /**
     * A call that the plan has lost was either under a constant condition, or in a subquery's column that nobody reads.
     * PostgreSQL computes such a column all the same, which is certain only if the subquery is one bare row.
     */
    private boolean isInUnreadColumn() {
        if (!(syntax instanceof Statement.Select(Query query)) || !(query.body() instanceof Query.Select select)) {
            throw refusal("whose value this statement does not use");
        }
        List<From> items = select.from().stream().flatMap(CallUses::leaves).toList();
        if (query.with().tables().isEmpty() && items.stream().noneMatch(From.Derived.class::isInstance)) {
            return false;
        }
        long certain = items.stream()
                .flatMap(item -> subquery(item, query).stream())
                .mapToLong(CallUses::bareCalls)
                .sum();
        List<SessionCall> calls = planned.prepared().sessionCalls();
        long lost = IntStream.range(0, calls.size())
                .filter(call -> calls.get(call).name().equals(SystemFunctions.SET_CONFIG) && !read.get(parameter(call)))
                .count();
        if (certain < lost) {
            throw refusal("in a subquery's column that is not read");
        }
        return true;
    }

    private static Stream<From> leaves(From item) {
        return item instanceof From.Joined joined
                ? Stream.of(joined.left(), joined.right()).flatMap(CallUses::leaves)
                : Stream.of(item);
    }

    private static Optional<Query> subquery(From item, Query outer) {
        return switch (item) {
            case From.Derived derived when !derived.lateral() -> Optional.of(derived.query());
            case From.Relation relation ->
                outer.with().tables().stream()
                        .filter(table -> relation.name().toString().equals(table.name()))
                        .map(Query.CommonTable::query)
                        .findAny();
            default -> Optional.empty();
        };
    }

    private static long bareCalls(Query query) {
        return query.isBare()
                        && query.body() instanceof Query.Select select
                        && select.from().isEmpty()
                        && select.where() == null
                        && select.having() == null
                ? select.items().stream()
                        .filter(item -> item.value() instanceof Expression.Call call
                                && call.function().name().equals(SystemFunctions.SET_CONFIG))
                        .count()
                : 0;
    }

    static boolean reads(Expr expr, int parameter) {
        return Exprs.anyMatch(expr, part -> part instanceof Expr.Param param && param.index() == parameter);
    }

    private static void note(Expr expr, boolean certain, BitSet read, BitSet unguarded) {
        if (expr instanceof Expr.Param param) {
            read.set(param.index());
            unguarded.set(param.index(), certain || unguarded.get(param.index()));
        }
        boolean lazy = expr instanceof Expr.Case || expr instanceof Expr.Coalesce;
        List<Expr> children = expr.children();
        for (int i = 0; i < children.size(); i++) {
            note(children.get(i), certain && (i == 0 || !lazy), read, unguarded);
        }
    }

    private static List<Expr> expressions(Bound statement) {
        return switch (statement) {
            case Bound.Select select -> {
                List<Expr> all = new ArrayList<>(List.of(select.offset(), select.limit()));
                var _ = withoutUnread(select.plan(), ColumnUse.all(select.plan()))
                        .mapExpressions(expr -> {
                            all.add(expr);
                            return expr;
                        });
                yield all;
            }
            case Bound.Subscribe subscribe ->
                Stream.concat(
                                subscribe.query() == null
                                        ? Stream.of(subscribe.filter())
                                        : subscribe.computed().stream(),
                                Stream.ofNullable(subscribe.after()))
                        .toList();
            case Bound.Modify modify ->
                modify.writes().stream().flatMap(CallUses::expressions).toList();
            case Bound.ModifyEach modify -> expressions(modify.rows());
            case Bound.ExplainQuery explain -> expressions(explain.query());
            case Bound.CopyOut copy -> expressions(copy.rows());
            case Bound.DeclareCursor cursor -> expressions(cursor.rows());
            case Bound.ExplainView _,
                    Bound.ExplainCreate _,
                    Bound.Define _,
                    Bound.Refresh _,
                    Bound.ManageSource _,
                    Bound.ManageSink _,
                    Bound.CopyIn _ -> List.of();
        };
    }

    /** The plan with NULL in each column that nothing reads, since an error there never surfaces. */
    private static Plan withoutUnread(Plan node, BitSet read) {
        UnaryOperator<List<Expr>> blank = row -> IntStream.range(0, row.size())
                .mapToObj(
                        i -> read.get(i) ? row.get(i) : Exprs.nullOf(row.get(i).type()))
                .toList();
        Iterator<BitSet> used = ColumnUse.ofInputs(node, read).iterator();
        return switch (node.mapInputs(input -> withoutUnread(input, used.next()))) {
            case Plan.Project(Plan input, List<Expr> outputs) -> new Plan.Project(input, blank.apply(outputs));
            case Plan.Values values ->
                new Plan.Values(
                        values.types(), values.rows().stream().map(blank).toList());
            case Plan other -> other;
        };
    }

    private static Stream<Expr> expressions(Write write) {
        return switch (write) {
            case Write.Insert insert -> insert.rows().stream().flatMap(List::stream);
            case Write.Upsert upsert ->
                Stream.concat(expressions(upsert.insert()), change(upsert.assignments(), upsert.where()));
            case Write.Returning returning ->
                Stream.concat(expressions(returning.write()), returning.outputs().stream());
            case Write.Update update -> change(update.assignments(), update.where());
            case Write.Delete delete -> Stream.of(delete.where());
            case Write.Truncate _ -> Stream.empty();
        };
    }

    private static Stream<Expr> change(List<Write.Assignment> assignments, Expr where) {
        return Stream.concat(assignments.stream().map(Write.Assignment::value), Stream.of(where));
    }

    private static SqlException refusal(String place) {
        return SqlException.unsupported("set_config() " + place);
    }
}
