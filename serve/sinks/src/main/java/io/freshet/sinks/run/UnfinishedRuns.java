package io.freshet.sinks.run;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property.UnfinishedRun;
import io.freshet.catalog.SinkDef;
import io.freshet.controller.client.ControllerClient;
import io.freshet.runtime.Env;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The runs of sinks that have ended, and of which a commit may yet reach the target.  */
public final class UnfinishedRuns {
    private record Removal(Predicate<SinkDef> which, Runnable then) {}

    private final Env loop;
    private final ControllerClient controller;

    private final List<Removal> waiting = new ArrayList<>();
    private boolean isWriting;

    UnfinishedRuns(Env loop, ControllerClient controller) {
        this.loop = loop;
        this.controller = controller;
    }

    /** Any thread may call it. */
    public Stream<SinkDef> all() {
        return records().map(UnfinishedRun::run).distinct();
    }

    /** Any thread may call it. */
    public Stream<UnfinishedRun> records() {
        return controller.catalog().properties(UnfinishedRun.class);
    }

    /** Records a dropped sink as a stopped run, which gateways try to release and for which no statement waits. */
    void addStopped(SinkDef dropped, Runnable then) {
        UnfinishedRun stopped = new UnfinishedRun(dropped.with(dropped.destination(), SinkDef.STOPPED));
        var _ = controller
                .changeCatalog(List.of(new CatalogChange.SetProperty(stopped)))
                .whenComplete((_, _) -> loop.execute(then));
    }

    /** It calls back even if the catalog can't be changed. What stays there only makes the next statement ask again. */
    void remove(Predicate<SinkDef> which, Runnable then) {

        waiting.add(new Removal(which, then));
        write();
    }

    /** A cascade can end hundreds of sinks, so removals share a change. */
    private void write() {
        if (isWriting || waiting.isEmpty()) {
            return;
        }
        List<Removal> removals = List.copyOf(waiting);
        waiting.clear();
        List<CatalogChange> changes = UnfinishedRun.allIn(controller.catalog())
                .filter(run ->
                        removals.stream().anyMatch(removal -> removal.which().test(run)))
                .<CatalogChange>map(run -> new CatalogChange.UnsetProperty(new UnfinishedRun(run).key()))
                .toList();
        Runnable onWritten = () -> {
            isWriting = false;
            removals.forEach(removal -> removal.then().run());
            write();
        };
        if (changes.isEmpty()) {
            onWritten.run();
        } else {
            isWriting = true;
            var _ = controller.changeCatalog(changes).whenComplete((_, _) -> loop.execute(onWritten));
        }
    }
}
