package io.freshet.gateway.system;

import static io.freshet.expr.SqlType.BOOLEAN;
import static io.freshet.expr.SqlType.INT8;
import static io.freshet.expr.SqlType.TEXT;

import io.freshet.core.Frontier;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.source.SourceProbe;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code freshet.views}, {@code freshet.sources} and {@code freshet.changes}. */
final class FreshetSchema {
    private FreshetSchema() {}

    /** @param reachable whether the primary answered; if not, the head is the last that the controller saw */
    private record Source(String name, @Nullable Long head, boolean reachable) {}

    static List<SystemRelation> relations() {
        return List.of(
                SystemRelation.fetched("freshet.views", FreshetSchema::views)
                        .column("name", TEXT, state -> state.view().name())
                        .column("frontier", TEXT, ViewState::frontier)
                        .column("lag_ms", INT8, ViewState::lagMillis)
                        .column("waiting_for", TEXT, ViewState::waitingFor)
                        .column("workers", TEXT.array(), ViewState::workers)
                        .column("settled", BOOLEAN, ViewState::settled)
                        .column("sources", TEXT.array(), state -> state.view().sources())
                        .column("definition", TEXT, state -> state.view().sql())
                        .build(),
                SystemRelation.fetched("freshet.sources", FreshetSchema::sources)
                        .column("name", TEXT, Source::name)
                        .column("head", INT8, Source::head)
                        .column("reachable", BOOLEAN, Source::reachable)
                        .build(),
                ChangeLog.RELATION);
    }

    private static CompletableFuture<List<ViewState>> views(Caller caller, Job job) {
        return ViewState.fetch(caller.cluster(), job, caller.user().views(caller.catalog()));
    }

    private static CompletableFuture<List<Source>> sources(Caller caller, Job job) {
        return Futures.all(caller.user().sources(caller.catalog()).stream()
                .map(name -> caller.cluster().summary(job, name).thenApply(summary -> {
                    Frontier seen = caller.cluster().controller().heads();
                    Long head = summary.map(SourceProbe.Summary::head)
                            .orElse(seen.has(name) ? Long.valueOf(seen.position(name)) : null);
                    return new Source(name, head, summary.isPresent());
                }))
                .toList());
    }
}
