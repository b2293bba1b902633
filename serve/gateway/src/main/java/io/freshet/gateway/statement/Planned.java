package io.freshet.gateway.statement;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.access.Need;
import io.freshet.core.Check;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.query.CompiledQuery;
import io.freshet.gateway.query.Stored;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Prepared;
import io.freshet.sql.bound.SessionCall;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement bound to one catalog, in one time zone.
 *
 * @param literalZone the zone that its literals were read in
 * @param compiled the SELECT that it is or holds, if any
 */
public record Planned(
        Catalog catalog,
        @Nullable String zone,
        @Nullable String literalZone,
        Prepared prepared,
        Shape shape,
        @Nullable CompiledQuery compiled,
        List<Need> needs) {

    public static Planned of(
            Catalog catalog, @Nullable String zone, @Nullable String literalZone, Prepared prepared, Stored stored) {
        Bound.Select select = select(prepared.statement());
        BitSet onDemand = new BitSet(0);
        for (int call = 0; call < prepared.sessionCalls().size(); call++) {
            onDemand.set(
                    prepared.parameterTypes().size() + call,
                    prepared.sessionCalls().get(call).name().equals(SessionCall.ON_DEMAND));
        }
        if (select != null && !onDemand.isEmpty()) {
            select = ActingCalls.in(select);
        }
        Planned planned = new Planned(
                catalog,
                zone,
                literalZone,
                prepared,
                new Shape(prepared.parameterTypes(), columns(prepared.statement()), prepared.origins()),
                prepared.statement() instanceof Bound.ModifyEach modify
                        ? CompiledQuery.feeding(modify.write(), modify.rows(), catalog, stored)
                        : select == null ? null : new CompiledQuery(select, catalog, stored),
                Needs.all(prepared));
        return onDemand.isEmpty() ? planned : planned.testingHere(onDemand);
    }

    /** Whether its names mean the same under this search path. */
    boolean suits(List<String> searchPath) {
        return prepared.lookups().searchPath() == null
                || prepared.lookups().searchPath().equals(searchPath);
    }

    /** Fails with 42501 unless the user may run the statement. */
    public Planned allowedFor(User user) {
        user.check(catalog, needs);
        return this;
    }

    /** The same, but such that the gateway itself tests the conditions which read these parameters, for each row. */
    public Planned testingHere(BitSet parameters) {
        return compiled == null
                ? this
                : new Planned(catalog, zone, literalZone, prepared, shape, compiled.testingHere(parameters), needs);
    }

    /** With other calls and, unless that is null, another query, which reads the same inputs. */
    Planned with(List<SessionCall> calls, Bound.@Nullable Select select) {
        return new Planned(
                catalog,
                zone,
                literalZone,
                new Prepared(
                        prepared.statement(),
                        prepared.parameterTypes(),
                        calls,
                        prepared.afterFirstRow(),
                        prepared.lookups(),
                        prepared.origins()),
                shape,
                select == null ? compiled : query().of(select),
                needs);
    }

    /** The sources of the tables and views whose rows it reads. */
    public List<String> sourcesRead() {
        Bound rows = switch (prepared.statement()) {
            case Bound.CopyOut copy -> copy.rows();
            case Bound.DeclareCursor cursor -> cursor.rows();
            case Bound other -> other;
        };
        if (rows instanceof Bound.Subscribe subscribe) {
            return subscribe.query() == null
                    ? subscribe.view().sources()
                    : catalog.sourcesOf(subscribe.query().plan());
        }
        return compiled == null
                ? List.of()
                : catalog.sourcesOf(compiled.select().plan());
    }

    public CompiledQuery query() {
        return Check.notNull(compiled, "the statement's query");
    }

    private static @Nullable List<ColumnDef> columns(Bound statement) {
        if (statement instanceof Bound.Modification write && !write.returned().isEmpty()) {
            return write.returned();
        }
        if (statement instanceof Bound.Explain) {
            return Bound.Explain.COLUMNS;
        }
        return statement instanceof Bound.Rows rows
                ? rows.columns().stream()
                        .map(column -> ColumnDef.of(column.name(), column.type()))
                        .toList()
                : null;
    }

    private static Bound.@Nullable Select select(Bound statement) {
        return switch (statement) {
            case Bound.Select select -> select;
            case Bound.ModifyEach modify -> modify.rows();
            case Bound.CopyOut copy -> select(copy.rows());
            case Bound.DeclareCursor cursor -> select(cursor.rows());
            case Bound.ExplainQuery explain -> explain.query();
            case Bound.ExplainView _,
                    Bound.ExplainCreate _,
                    Bound.Subscribe _,
                    Bound.Refresh _,
                    Bound.Modify _,
                    Bound.Define _,
                    Bound.ManageSource _,
                    Bound.ManageSink _,
                    Bound.CopyIn _ -> null;
        };
    }
}
