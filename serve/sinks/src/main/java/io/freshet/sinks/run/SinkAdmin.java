package io.freshet.sinks.run;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SinkDef;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.sql.ast.SinkStatement;
import io.freshet.sql.bound.Bound;
import java.time.Duration;

/** Settles with its target what a statement makes of a sink. Its methods block, and refuse with a {@link SqlException}. */
public record SinkAdmin(Env env, Targets targets, Endings endings) {
    /** So long after a sink has ended in the catalog, no holder begins a commit, whether or not its target was released. */
    public static final Duration HOLDERS_TERM = CatalogLease.TERM;

    @FunctionalInterface
    private interface Question<T> {
        T putTo(Target target) throws TargetException;
    }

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
        SinkDef sink = start.sink();
        if (!start.adopts()) {
            return started(sink, inspect(sink, start.view()), catalog);
        }
        Holder holder = Holder.of(env.config(), sink, 0);
        SinkDef plain = started(sink, ask(sink, start.view(), target -> target.prepareAdoption(holder)), catalog);
        SinkDef adopting = plain.with(plain.destination(), plain.epoch() + 1);
        return ask(adopting, start.view(), target -> {
            target.noteAdoption(adopting.epoch());
            return adopting;
        });
    }

    /**
     * The clock orders it after a sink that was started but has yet to claim the target. Its epoch is even, and an adoption's is odd, so it
     * never gets that of an adoption that has failed.
     */
    private SinkDef started(SinkDef sink, Target.Inspection found, Catalog catalog) {
        Holder last = found.last();
        if (last != null) {
            requireEnded(last, sink, catalog);
        }
        for (SinkDef.Destination relative : found.relatives()) {
            if (catalog.sinks().stream()
                    .anyMatch(other -> !other.isStopped() && other.sharesTargetWith(sink.with(relative, 0)))) {
                throw refusal(sink, TargetException.tiedTo(relative));
            }
        }
        long least = Math.max(env.wallMicros(), last == null ? 1 : last.epoch() + 1);
        return sink.with(found.destination(), least + least % 2);
    }

    private void requireEnded(Holder last, SinkDef successor, Catalog catalog) {
        if (isOfThisCluster(last) && last.sink() != successor.id()) {
            catalog.sink(last.sink()).filter(other -> !other.isStopped()).ifPresent(other -> {
                throw other.hasTheTarget();
            });
        }
    }

    private boolean isOfThisCluster(Holder holder) {
        return holder.cluster() == Holder.clusterOf(env.config());
    }

    private Target.Inspection inspect(SinkDef sink, ViewDef view) {
        return ask(sink, view, target -> target.prepare(Holder.of(env.config(), sink, 0)));
    }

    private <T> T ask(SinkDef sink, ViewDef view, Question<T> question) {
        try (Target target = targets.open(sink.destination(), SinkColumns.of(sink, view), SinkEnv.PATIENCE)) {
            return question.putTo(target);
        } catch (TargetException e) {
            throw refusal(sink, e);
        }
    }

    private static SqlException refusal(SinkDef sink, TargetException failure) {
        return new SqlException(
                failure.kind() == TargetException.Kind.REFUSED
                        ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                        : SqlState.CONNECTION_FAILURE,
                "cannot write " + sink.destination() + ": " + failure.reason());
    }
}
