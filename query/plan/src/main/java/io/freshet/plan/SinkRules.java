package io.freshet.plan;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;

/** What one batch of changes must leave true of sinks: each has its own name and target, and a view with the columns that it knows. */
final class SinkRules {
    private final Catalog next;
    private final Map<Long, ViewDef> dropped = new HashMap<>();

    SinkRules(Catalog next) {
        this.next = next;
    }

    void create(SinkDef sink) {
        if (next.sink(sink.id()).isPresent()) {
            return;
        }
        if (next.sink(sink.name()).isPresent()) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "sink \"" + sink.name() + "\" already exists");
        }
        if (next.viewOfRelation(sink.relation()).isEmpty()) {
            throw CatalogEdit.changedMeanwhile("the view of sink " + sink.name());
        }
        put(sink);
    }

    void alter(SinkDef sink) {
        if (next.sink(sink.id()).isEmpty()) {
            throw CatalogEdit.changedMeanwhile("sink " + sink.name());
        }
        put(sink);
    }

    private void put(SinkDef sink) {
        for (SinkDef other : next.sinks()) {
            if (other.id() != sink.id() && !other.isStopped() && !sink.isStopped() && other.sharesTargetWith(sink)) {
                throw other.hasTheTarget();
            }
        }
        next.sinks.put(sink.id(), sink);
    }

    void requireColumns(ViewDef replacement) {
        for (SinkDef sink : next.sinks()) {
            if (sink.relation() == replacement.relation()) {
                next.viewOfRelation(sink.relation()).ifPresent(present -> requireColumns(sink, present, replacement));
            }
        }
    }

    /** A table and a topic's consumers would not follow a change of columns. A view that has failed keeps those that it had. */
    private static void requireColumns(SinkDef sink, ViewDef before, ViewDef after) {
        if (!before.columns().equals(after.columns())) {
            throw new SqlError(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot change the columns of materialized view " + after.name() + " because sink "
                                    + sink.name() + " depends on them",
                            "Drop the sink, change its table's columns likewise, and make it again. It then writes only what differs.")
                    .toException();
        }
    }

    /** The view may yet be made again in this batch. */
    void dropping(ViewDef view) {
        dropped.put(view.relation(), view);
    }

    void requireViews(BiFunction<String, String, SqlException> dependedOn) {
        for (SinkDef sink : next.sinks()) {
            ViewDef gone = dropped.get(sink.relation());
            if (gone != null && next.viewOfRelation(sink.relation()).isEmpty()) {
                throw dependedOn.apply("materialized view " + gone.name(), "sink " + sink.name());
            }
        }
    }
}
