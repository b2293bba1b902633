package io.freshet.connect.sinks;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Catalog;
import io.freshet.plan.SinkDef;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import io.freshet.sql.ast.SinkStatement;
import io.freshet.sql.bound.Bound;
import java.time.Duration;

/** Settles with its target what a statement makes of a sink. Its methods block, and refuse with a {@link SqlException}. */
public record SinkAdmin(Env env, Targets targets, Endings endings) {
    /** So long after a sink has ended in the catalog, no holder begins a commit, whether or not its target was released. */
    public static final Duration HOLDERS_TERM = CatalogLease.TERM;

    /** A new sink. It is stopped if another cluster writes its target, as when an export is run on a copy. */
    public SinkDef create(Bound.CreateSink create, Catalog catalog) {
        SinkStatement.Create statement = create.statement();
        SinkDef sink = new SinkDef(
                create.id(),
                create.name(),
                create.view().relation(),
                statement.key(),
                targets.parse(statement.into(), statement.options()),
                SinkDef.STOPPED);
        if (statement.stopped()) {
            return sink;
        }
        Target.Inspection found = inspect(sink, create.view());
        return found.last() != null && !found.isNew() && !isOfThisCluster(found.last())
                ? sink.with(found.destination(), SinkDef.STOPPED)
                : started(sink, found, catalog);
    }

    /** The sink with an epoch that outranks whoever has written its target. */
    public SinkDef start(Bound.StartSink start, Catalog catalog) {
        return started(start.sink(), inspect(start.sink(), start.view()), catalog);
    }

    /** The clock orders it after a sink that was started but has yet to claim the target. */
    private SinkDef started(SinkDef sink, Target.Inspection found, Catalog catalog) {
        Holder last = found.last();
        if (last != null && isOfThisCluster(last) && last.sink() != sink.id()) {
            catalog.sink(last.sink()).filter(other -> !other.isStopped()).ifPresent(other -> {
                throw other.hasTheTarget();
            });
        }
        return sink.with(found.destination(), Math.max(env.wallMicros(), last == null ? 1 : last.epoch() + 1));
    }

    private boolean isOfThisCluster(Holder holder) {
        return holder.cluster() == Holder.clusterOf(env.config());
    }

    private Target.Inspection inspect(SinkDef sink, ViewDef view) {
        try (Target target = targets.open(sink.destination(), SinkColumns.of(sink, view), SinkEnv.PATIENCE)) {
            return target.prepare(Holder.of(env.config(), sink, 0));
        } catch (TargetException e) {
            throw new SqlException(
                    e.kind() == TargetException.Kind.REFUSED
                            ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                            : SqlState.CONNECTION_FAILURE,
                    "cannot write " + sink.destination() + ": " + e.reason());
        }
    }
}
