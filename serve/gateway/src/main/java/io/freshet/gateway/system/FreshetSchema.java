package io.freshet.gateway.system;

import static io.freshet.expr.SqlType.BOOLEAN;
import static io.freshet.expr.SqlType.INT8;
import static io.freshet.expr.SqlType.TEXT;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.DeclaredTables;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Job;
import io.freshet.sql.print.Export;
import io.freshet.sql.print.QueryText;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The relations of the schema {@code freshet}. */
final class FreshetSchema {
    private FreshetSchema() {}

    static List<SystemRelation> relations() {
        return List.of(
                SystemRelation.fetched("freshet.views", FreshetSchema::views)
                        .column("name", TEXT, state -> state.view().name())
                        .column("frontier", TEXT, ViewState::frontier)
                        .column("lag_ms", INT8, ViewState::lagMillis)
                        .column("waiting_for", TEXT, ViewState::waitingFor)
                        .column("workers", TEXT.array(), ViewState::workers)
                        .column("settled", BOOLEAN, ViewState::settled)
                        .column(
                                "cpu_cores",
                                SqlType.FLOAT8,
                                state -> state.cpuCores() == null ? null : Datum.ofDouble(state.cpuCores()))
                        .column("state_bytes", INT8, ViewState::stateBytes)
                        .column("fill_percent", SqlType.INT4, ViewState::fillPercent)
                        .column("replacement", TEXT, ViewState::replacement)
                        .column("sources", TEXT.array(), state -> state.view().sources())
                        .costly(
                                "definition",
                                TEXT,
                                (catalog, user, state) ->
                                        user.mayRead(catalog, state.view().relation())
                                                ? QueryText.of(state.view(), catalog)
                                                : null)
                        .column("failing", BOOLEAN, ViewState::failing)
                        .column(
                                "time_zone",
                                TEXT,
                                state -> Objects.requireNonNullElse(state.view().timeZone(), "UTC"))
                        .column("stored_rows", INT8, ViewState::storedRows)
                        .column("stored_bytes", INT8, ViewState::storedBytes)
                        .column("disk_bytes", INT8, ViewState::diskBytes)
                        .column("costliest_operator", TEXT, ViewState::costliestOperator)
                        .costly(
                                "consistency",
                                TEXT,
                                (catalog, _, state) -> DeclaredTables.areAmong(
                                                catalog, state.view().sources())
                                        ? DeclaredTables.CAUSAL
                                        : "real")
                        .build(),
                SystemRelation.fetched("freshet.definitions", FreshetSchema::definitions)
                        .column("position", SqlType.INT4, Map.Entry::getKey)
                        .column("statement", TEXT, Map.Entry::getValue)
                        .build(),
                SourceRow.RELATION,
                SinkState.RELATION,
                NodeRow.RELATION,
                ChangeLog.RELATION);
    }

    private static CompletableFuture<List<ViewState>> views(Caller caller, Job job) {
        Catalog catalog = caller.catalog();
        return ViewState.fetch(
                        caller.cluster(),
                        job,
                        caller.user().isMonitor(catalog)
                                ? List.copyOf(catalog.views())
                                : caller.user().views(catalog))
                .thenApply(states -> states.stream()
                        .map(state ->
                                state.seenBy(caller.user(), caller.cluster().catalog()))
                        .toList());
    }

    private static CompletableFuture<List<Map.Entry<Integer, String>>> definitions(Caller caller, Job job) {
        Catalog catalog = caller.catalog();
        caller.user().checkSuperuser(catalog, "export the definitions");
        return job.offload(() -> Export.of(catalog, SystemCatalog.OBJECTS).whole())
                .thenApply(all -> IntStream.range(0, all.size())
                        .mapToObj(i -> Map.entry(i + 1, all.get(i)))
                        .toList());
    }
}
