package io.freshet.catalog;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/** What one batch of changes must leave true of sinks: each has its own name and target, and a view with the columns that it knows. */
final class SinkRules {
    private final Catalog next;
    private final Map<Long, ViewDef> dropped = new HashMap<>();
    private final Set<Long> replaced = new HashSet<>();

    SinkRules(Catalog next) {
        this.next = next;
    }

    /** @param isWholeTransaction false if earlier changes of its transaction may be in the catalog, and not in this batch */
    void create(SinkDef sink, boolean isWholeTransaction) {
        if (next.sink(sink.id()).isPresent()) {
            return;
        }
        if (next.sink(sink.name()).isPresent()) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "sink \"" + sink.name() + "\" already exists");
        }
        ViewDef view = next.viewOfRelation(sink.relation())
                .orElseThrow(() -> CatalogEdit.changedMeanwhile("the view of sink " + sink.name()));
        if (isWholeTransaction && !replaced.contains(view.relation()) && isGettingOtherColumns(view)) {
            throw new PendingConflict("materialized view " + view.name() + " is being replaced with other columns");
        }
        put(sink);
    }

    private boolean isGettingOtherColumns(ViewDef view) {
        return !next.replacements.isAboutToChange(view)
                && next.replacements.requested().stream()
                        .anyMatch(request -> request.relation() == view.relation()
                                && !request.columns().equals(view.columns()));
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
        replaced.add(replacement.relation());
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
