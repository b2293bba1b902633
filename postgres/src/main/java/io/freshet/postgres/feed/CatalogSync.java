package io.freshet.postgres.feed;

import io.freshet.controller.client.ControllerClient;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/**
 * Keeps Freshet's catalog in step with the server's. A table or column leaves the catalog before its values stop
 * coming, and enters it only once the log has them, so no view ever reads one that is not kept.
 */
record CatalogSync(SourceDef source, ControllerClient controller) {
    /** Checks with the controller's quorum that this is still the source's definition. */
    void confirm() throws Stall, InterruptedException {
        Catalog catalog = await(controller.refreshCatalog());
        if (!catalog.followed(source.name()).equals(Optional.of(source))) {
            throw Stall.waiting("the source is being changed");
        }
    }

    /** The source's tables, as this node last heard of them. */
    Map<Long, TableDef> tables() {
        Map<Long, TableDef> tables = new LinkedHashMap<>();
        controller.catalog().tablesOf(source.name()).forEach(table -> tables.put(table.id(), table));
        return tables;
    }

    /** Drops what the server no longer publishes. It stalls while a view reads any of that. */
    void dropGone(Layout layout, Map<Long, TableDef> known) throws Stall, InterruptedException {
        Map<Long, Layout.Table> published =
                layout.tables().stream().collect(Collectors.toMap(table -> table.idIn(source), table -> table));
        List<CatalogChange> changes = new ArrayList<>();
        for (TableDef listed : tables().values()) {
            Layout.Table now = published.get(listed.id());
            if (now == null) {
                changes.add(new CatalogChange.DropTable(listed.id()));
            } else if (!Schema.withoutGone(listed, now).equals(listed)) {
                changes.add(
                        new CatalogChange.AlterTable(Schema.withoutGone(known.getOrDefault(listed.id(), listed), now)));
            }
        }
        commit(changes);
    }

    /** Adds the tables and columns that the catalog lacks. */
    void addNew(List<Followed> followed) throws Stall, InterruptedException {
        Map<Long, TableDef> listed = tables();
        List<CatalogChange> changes = new ArrayList<>();
        for (Followed each : followed) {
            TableDef known = listed.get(each.table().id());
            if (known == null) {
                changes.add(new CatalogChange.CreateTable(each.table()));
            } else if (known.revision() < each.table().revision()) {
                changes.add(new CatalogChange.AlterTable(each.table()));
            }
        }
        commit(changes);
    }

    private void commit(List<CatalogChange> changes) throws Stall, InterruptedException {
        if (!changes.isEmpty()) {
            confirm();
            await(controller.changeCatalog(changes));
        }
    }

    private static Catalog await(CompletableFuture<Catalog> answer) throws Stall, InterruptedException {
        try {
            return answer.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof SqlException refusal
                    && refusal.state() == SqlState.DEPENDENT_OBJECTS_STILL_EXIST) {
                throw Stall.stopped("something that a view reads was dropped, renamed or retyped in PostgreSQL ("
                        + refusal.getMessage() + "). Drop that view, or undo the change");
            }
            throw Stall.waiting(
                    String.valueOf(e.getCause() == null ? e : e.getCause().getMessage()));
        }
    }
}
