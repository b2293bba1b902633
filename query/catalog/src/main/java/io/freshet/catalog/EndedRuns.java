package io.freshet.catalog;

import io.freshet.catalog.Property.UnfinishedRun;
import io.freshet.plan.Plan;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** The runs of sinks that have ended between two catalogs. */
record EndedRuns(Catalog before, Catalog after) {
    /** Those, and each run that had ended earlier and whose sink has now been dropped. */
    private List<UnfinishedRun> including(Stream<SinkDef> earlier) {
        return Stream.concat(
                        before.sinks().stream().filter(run -> !run.isStopped() && !run.isIn(after)),
                        earlier.filter(this::isDropped))
                .map(run -> new UnfinishedRun(run, isDropped(run) ? droppedWith(run) : List.of()))
                .toList();
    }

    void record() {
        if (!before.sinks().isEmpty()) {
            including(UnfinishedRun.allIn(after)).forEach(after::set);
        }
    }

    private boolean isDropped(SinkDef sink) {
        return before.sink(sink.id()).isPresent() && after.sink(sink.id()).isEmpty();
    }

    private List<CatalogObject> droppedWith(SinkDef sink) {
        Set<Long> ids = new LinkedHashSet<>(List.of(sink.id()));
        Queue<Long> inputs = new ArrayDeque<>(List.of(sink.relation()));
        while (!inputs.isEmpty()) {
            long id = inputs.remove();
            if ((isGone(id) || !after.columnsOf(id).containsAll(before.columnsOf(id))) && ids.add(id)) {
                inputs.addAll(inputsOf(id));
            }
        }
        Stream<Long> owners = ids.stream().filter(this::isGone).map(before.rights()::ownerOf);
        return Stream.concat(ids.stream(), owners)
                .distinct()
                .flatMap(id -> before.object(id).stream())
                .toList();
    }

    private boolean isGone(long id) {
        return before.has(id) && !after.has(id);
    }

    /** Its schema, and what it reads. */
    private Set<Long> inputsOf(long id) {
        Set<Long> inputs = new LinkedHashSet<>();
        before.object(id)
                .flatMap(object -> Optional.ofNullable(object.schema()))
                .flatMap(before::schemaNamed)
                .ifPresent(inputs::add);
        before.inlined(id).ifPresent(each -> each.query().inputs().forEach(inputs::add));
        before.viewOfRelation(id).ifPresent(view -> {
            view.words().inlined().forEach(inputs::add);
            view.sources().forEach(source -> before.schemaNamed(source).ifPresent(inputs::add));
            view.plan().find(Plan.TableScan.class).forEach(scan -> inputs.add(before.relationOf(scan.table())));
            before.withDependencies(List.of(view)).forEach(input -> inputs.add(input.relation()));
        });
        return inputs;
    }
}
