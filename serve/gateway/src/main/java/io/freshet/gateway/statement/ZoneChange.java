package io.freshet.gateway.statement;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.plan.Plan;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.SessionCall;
import java.util.ArrayList;
import java.util.List;

/**
 * A statement in which {@code set_config} changes the time zone. What PostgreSQL computes before the call follows the old zone,
 * and the rest follows the new one. Where that differs from row to row, the statement is refused.
 */
public final class ZoneChange {
    private ZoneChange() {}

    /**
     * The plan to go on with.
     *
     * @param after the same statement, planned in the new zone
     * @param call the place of the call that changed the zone
     */
    public static Planned across(Planned before, Planned after, int call) {
        List<SessionCall> calls = new ArrayList<>(after.prepared().sessionCalls());
        for (int i = 0; i <= call; i++) {
            calls.set(i, before.prepared().sessionCalls().get(i));
        }
        Bound statement = before.prepared().statement();
        if (before.compiled() == null) {
            require(statement.equals(after.prepared().statement()));
            return before.with(calls, null);
        }
        if (statement instanceof Bound.ModifyEach early
                && after.prepared().statement() instanceof Bound.ModifyEach late) {
            require(early.write().equals(late.write()));
        }
        Bound.Select old = before.query().select();
        Bound.Select moved = after.query().select();
        int parameter = before.prepared().parameterTypes().size() + call;
        return before.with(calls, old.equals(moved) ? null : across(old, moved, parameter));
    }

    private static Bound.Select across(Bound.Select old, Bound.Select moved, int parameter) {
        if (!(old.plan() instanceof Plan.Project(Plan input, List<Expr> early)
                && early.stream().anyMatch(output -> CallUses.reads(output, parameter)))) {
            // The call is in a condition or a subquery, which PostgreSQL may compute first.
            require(old.plan().find(Plan.UnionAll.class).isEmpty());
            return moved;
        }
        Plan.Project late = (Plan.Project) moved.plan();
        require(early.size() == late.outputs().size() && old.order().equals(moved.order()));
        require(input.equals(late.input()) || isOneRow(input) || input instanceof Plan.Aggregate);
        List<Expr> outputs = new ArrayList<>();
        boolean called = false;
        for (Expr output : early) {
            int place = outputs.size();
            boolean calls = CallUses.reads(output, parameter);
            boolean sorts = old.order().stream().anyMatch(key -> key.column() == place);
            require(output.equals(late.outputs().get(place)) || (!calls && (isOneRow(input) || (called && !sorts))));
            outputs.add(called ? late.outputs().get(place) : output);
            called |= calls;
        }
        require(input.types().equals(late.input().types()));
        return new Bound.Select(
                old.columns(), new Plan.Project(input, outputs), old.order(), old.offset(), old.limit());
    }

    private static boolean isOneRow(Plan plan) {
        return switch (plan) {
            case Plan.Values values -> values.rows().size() == 1;
            case Plan.Aggregate aggregate -> aggregate.keys().isEmpty();
            case Plan.Filter _, Plan.Project _ -> isOneRow(plan.inputs().getFirst());
            default -> false;
        };
    }

    private static void require(boolean certain) {
        if (!certain) {
            throw SqlException.unsupported("set_config() of TimeZone amid values that depend on the zone");
        }
    }
}
